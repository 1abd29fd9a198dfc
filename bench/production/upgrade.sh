#!/usr/bin/env bash
# Follows docs/upgrading.md on a site of loopback hosts that has a backlog and beam: to the new program, back, and forward for good.
# It exits with status 0 only if no event was lost, and the new program reads all that the old one stored.
#
#   bench/production/upgrade.sh OLD NEW
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") work=$(mktemp -d) net=127.$((RANDOM % 200 + 20)).$((RANDOM % 250))
cd "$work"
export KESTREL_SITE=$work/site.yaml
cat >site.yaml <<END
dir: data
readout: ["$net.[1-2]"]
farm: ["$net.[11-13]"]
store: ["$net.[21-23]"]
control: ["$net.[31-33]"]
scenario: {rate: 4000, detector: {boards: 48, event_bytes: 12000}, menu: {saved: 0.005}}
END
readouts=("$net".{1,2}) drainable=("$net".{11,21,31,12,22,32,13,23,33})
declare -A up
trap 'kill "${up[@]}"; wait' EXIT

start() {
  "$1" up --host "$2" >>"$2.log" 2>&1 &
  up[$2]=$!
}

restart() {
  kill "${up[$2]}"
  wait "${up[$2]}"
  start "$@"
}

roll() {
  for host in "${drainable[@]}"; do
    "$old" node drain --host "$host" --wait 5m >/dev/null
    restart "$1" "$host"
    "$old" node resume --host "$host" --restarted --wait 5m >/dev/null
  done
  for host in "${readouts[@]}"; do
    restart "$1" "$host"
    sleep 5
  done
  "$new" upgrade check
}

# What a program reads of a run. The keys are those that no version may change.
digest() {
  "$1" decisions --all --json --run "${@:2}" | jq -c '[.first, .last, .decision, .reason, .menu, .lines]' | sha256sum
  "$1" events --json --run "${@:2}" | jq -c '[.id, .sha256]' | sha256sum
}

"$old" site init site.yaml
for host in "${readouts[@]}" "${drainable[@]}"; do start "$old" "$host"; done
until "$old" run start; do sleep 1; done
sleep 10
"$old" run stop --drain
digest "$old" 1 >before
"$old" export --run 1 --format raw --out raw
"$old" transfer --run 1 --to "file://$work/tape"

"$old" stage2 hold
"$old" run start
sleep 20
"$new" upgrade check
roll "$new"
"$new" run next
roll "$old"
"$old" run next
digest "$old" 1 | cmp - before
roll "$new"
"$new" status
"$new" upgrade finish
"$new" run next
sleep 10
"$new" stage2 resume
"$new" run stop --drain
"$new" scrub

digest "$new" 1 | cmp - before
digest "$new" 1 --from "file://$work/tape" | cmp - before
"$new" menu show >menu.yaml
"$new" menu try menu.yaml raw
for run in $("$new" run list --json | jq .run); do
  "$new" audit --run "$run"
  "$new" export --run "$run" --format parquet --out "tables-$run"
done
"$new" run list
"$new" run list --json | jq -se 'all(.complete == .blocks and .totals.dead_time + .totals.incomplete == 0)'
trap 'kill "${up[@]}"; wait; rm -r "$work"' EXIT
echo PASSED.
