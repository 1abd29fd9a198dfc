#!/usr/bin/env bash
# Times each command that reads events, on a run that saves half of its collisions.
#
#   TMPDIR=/dev/shm bench/commands/run.sh RATE SECONDS
#
# It needs kestrel on the PATH, and about 0.3 MB under TMPDIR for each collision.
set -euo pipefail
rate=$1 seconds=$2 work=$(mktemp -d)
cd "$work"
export KESTREL_DIR=$work/data
cat >s.yaml <<END
seed: $RANDOM
rate: $rate
menu: {stage1_pass: 0.55, saved: 0.5, low_priority: 0}
cluster: {readout: 4, farm: 4, store: 6, control: 1, racks: 3}
buffer_bytes: 20GiB
beam: [{for: ${seconds}s, rate: 1}]
END
kestrel up s.yaml >up.log 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -r "$work"' EXIT
until grep -q '^ready' up.log; do kill -0 $up && sleep 0.2; done

timed() {
  TIMEFORMAT="%2R $*"
  time kestrel "$@" >out.log 2>&1 || { tail -n 3 out.log && exit 1; }
}
until_run() { until [[ $(kestrel run list) == *$1* ]]; do sleep 0.5; done; }

kestrel stage2 hold >/dev/null
kestrel run start --for "${seconds}s" >/dev/null
until_run draining
timed export --parked 1000000 --format parquet --out out
timed menu try reference --parked --events 1000000
kestrel stage2 resume >/dev/null
until_run done
kestrel run list

for command in decisions "decisions 77" lumi events replay audit "menu try reference" "menu try reference --run 1 --stream muons --events 1000000"; do
  # shellcheck disable=SC2086
  timed $command
done
for format in root parquet; do
  rm -r out && timed export --format $format --out out
  rm -r out && timed export --format $format --out out --file-size 100GB
done
rm -r out && timed export --format raw --out out
timed replay out
timed menu try reference out --events 1000000
rm -r out && timed transfer --run 1 --to "file://$work/out"
