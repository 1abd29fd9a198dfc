#!/usr/bin/env bash
# Gives a run's blocks many payloads, under a menu of 1,000 lines, and prints the nodes' memory as they come.
# The arguments are the numbers of blocks and of payloads, which must be a multiple of ten and divide the blocks evenly.
# Completed blocks take memory too, so compare `run.sh 5000 5000` with `run.sh 5000 10`.
# It needs kestrel and cc on the PATH, and works in the current folder.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
blocks=${1:-5000}
payloads=${2:-$blocks}
export span=$((blocks / payloads))
mkdir -p release/conditions
cc -O2 -ffp-contract=off -I "$root/include" -o release/energy "$root/examples/conditions/energy.c"
echo 100 100 100 100 100 100 100 100 >release/conditions/gains
cat >scenario.yaml <<END
rate: 200
block: 20ms
detector: {boards: 24, event_bytes: 8000}
busy: {fraction: 0}
readout_buffer: 1m
cluster: {readout: 1, farm: 1, store: 3, control: 1}
END
{
  echo 'name: wide
release: calorimeter
conditions: {gains: {stage2: wait}}
streams: {physics: {priority: protected}}
lines:'
  for line in $(seq 1000); do
    echo "  - {name: line_$line, stream: physics, sample: 500, stage2: [\"any(energy, gev > $line and cells > 1)\"]}"
  done
} >menu.yaml

export KESTREL_DIR=$PWD/data
kestrel up scenario.yaml >up.log 2>&1 &
up=$!
trap 'kill $up; wait $up' EXIT
until grep -q '^ready' up.log; do kill -0 $up; sleep 0.2; done
kestrel release put release --name calorimeter
kestrel run start --menu menu.yaml --for "$((blocks * 20))ms"
until [[ $(kestrel run list --json) == *'"ended":true'* ]]; do sleep 1; done

# megabytes prints a node's resident memory, without its program and other files.
megabytes() { awk '/^RssAnon/ { printf "%d", $2 / 1024 }' "/proc/$(pgrep -o -f "kestrel $1 .*$KESTREL_DIR")/status"; }
put() {
  echo "100 100 100 100 100 100 100 100.$(printf %06d "$1")" >"gains-$1"
  kestrel conditions put gains "gains-$1" --run 1 --block "$(($1 * span))-$(($1 * span + span - 1))" >"put-$1.log" 2>&1 || { cat "put-$1.log"; exit 255; }
  rm "gains-$1" "put-$1.log"
}
export -f put
SECONDS=0
for ((done = 0; done <= payloads; done += payloads / 10)); do
  echo "$done payloads after $SECONDS s: control has $(megabytes control) MB, and the farm node $(megabytes farm) MB"
  if ((done < payloads)); then
    seq $done $((done + payloads / 10 - 1)) | xargs -P 8 -I NUMBER bash -c 'put NUMBER'
    until [[ $(kestrel blocks --run 1 --block $(((done + payloads / 10) * span - blocks / 20)) --json) == *'"state":"complete"'* ]]; do sleep 0.5; done
  fi
done
until [[ $(kestrel run list --json) == *'"drained":true'* ]]; do sleep 1; done
kestrel audit
