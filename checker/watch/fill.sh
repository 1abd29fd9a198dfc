#!/bin/bash
# Takes a fill while an operator begins runs and masks a board, and watches each run.
# Usage: fill.sh KESTREL WATCH FOLDER RUNS [arguments of kestrel fill]
set -uo pipefail
kestrel=$1 watch=$2 folder=$3 runs=$4
shift 4
data=$folder/data failed=0
mkdir -p "$folder"

operate() {
	until "$kestrel" blocks --dir "$data" --run 1 --json 2>/dev/null | grep -q block; do sleep 1; done
	for _ in $(seq 2 "$runs"); do
		for command in "board mask 7" "run next" "board unmask 7"; do
			sleep 2
			"$kestrel" $command --dir "$data"
		done
	done
}

watch_all() {
	local run watchers=() code=0
	for run in $(seq "$runs"); do
		"$watch" --kestrel "$kestrel" --dir "$data" --run "$run" --record "$folder/run-$run.jsonl.gz" "$@" >"$folder/run-$run.log" 2>&1 &
		watchers+=($!)
	done
	for run in "${watchers[@]}"; do wait "$run" || code=1; done
	return $code
}

operate >"$folder/operator.log" 2>&1 &
operator=$!
watch_all --store-faults --start-wait 2m --gone-after 10s &
watching=$!
"$kestrel" fill "$@" --dir "$data" --report "$folder/report.json" >"$folder/fill.log" 2>&1 || failed=1
kill $operator 2>/dev/null
wait $watching

# The watchers continue their records after a restart, so every answer is also checked across it.
"$kestrel" up --dir "$data" >"$folder/up.log" 2>&1 &
up=$!
watch_all --store-faults --start-wait 1m || failed=1
kill $up
wait $up
tail -n 3 "$folder"/fill.log
grep -H '^PASSED\|^BROKEN\|^UNFINISHED\|^watch:' "$folder"/run-*.log
exit $failed
