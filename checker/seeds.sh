#!/bin/bash
# Takes one check for each seed, several at a time, and keeps the folders of those that fail.
# Usage: seeds.sh CHECKER FOLDER FIRST COUNT AT_ONCE [the checker's flags]
set -euo pipefail
export checker=$1 folder=$2
first=$3 count=$4 at_once=$5
shift 5

one() {
	local seed=$1 verdict=PASS
	shift
	if "$checker" --seed "$seed" --dir "$folder/$seed" "$@" >"$folder/$seed.log" 2>&1; then
		rm -r "${folder:?}/$seed"
	else
		verdict=FAIL
	fi
	echo "$verdict $seed" $(grep -o -m1 'drill=[a-z-]*' "$folder/$seed.log") $(grep -o '^BROKEN [a-z-]*' "$folder/$seed.log")
}
export -f one

mkdir -p "$folder"
seq "$first" $((first + count - 1)) | xargs -P "$at_once" -I{} bash -c 'one "$@"' one {} "$@" | tee "$folder/verdicts"
echo "$(grep -c ^PASS "$folder/verdicts") of $count passed"
! grep -q ^FAIL "$folder/verdicts"
