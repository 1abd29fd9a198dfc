#!/usr/bin/env bash
# Takes fills of 43,200 blocks and 334 runs on one site, and kills a farm node every 50 runs.
# It prints what the nodes use every 100 s, and after each fill their files and the cost of some answers.
#
#   bench/size/long.sh KESTREL FILLS
set -euo pipefail
kestrel=$1 fills=$2 here=$(dirname "$0") work=$(mktemp -d)
export KESTREL_DIR=$work/data
"$here/watch.py" --every 100 "$kestrel" up "$here/long.yaml" &
watch=$!
trap 'kill $(pgrep -P $watch); wait $watch; rm -r "$work"' EXIT
until "$kestrel" status >/dev/null 2>&1; do kill -0 $watch && sleep 1; done

timed() {
  TIMEFORMAT="%2R s for $*"
  time "$kestrel" "$@" | wc -c | sed 's/$/ bytes,/' | tr '\n' ' '
}

for ((fill = 1; fill <= fills; fill++)); do
  "$kestrel" run start >/dev/null
  began=$SECONDS
  for ((run = 1; run < 334; run++)); do
    while ((SECONDS - began < run * 432 / 334)); do sleep 0.2; done
    "$kestrel" run next >/dev/null
    ((run % 50)) || kill -KILL "$(pgrep -P "$(pgrep -P $watch)" -f ' farm ' | shuf -n 1)"
  done
  "$kestrel" run stop --drain
  echo "after fill $fill:"
  for node in "$KESTREL_DIR"/{readout,farm,store,control}-0; do
    echo "$(basename "$node") has $(find "$node" -type f | wc -l) files, of $(du -sm "$node" | cut -f1) MB"
  done
  timed status --json
  timed run list
  timed blocks --run 1
  timed decisions --run 1
  timed audit --run $((fill * 334))
done
