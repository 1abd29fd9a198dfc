#!/usr/bin/env bash
# Takes three runs while a calorimeter's gains drift, and lets job.sh calibrate each before stage two judges it.
# It needs kestrel, go and cc on the PATH, and works in the current folder. docs/calibrating.md explains it.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
go -C "$here" build -o "$PWD/" ./driver ./fit
mkdir -p release/conditions
cc -O2 -ffp-contract=off -I "$here/../../include" -o release/energy "$here/energy.c"
echo 100 100 100 100 100 100 100 100 >release/conditions/gains

host=${SITE_HOST:-127.0.0.1}
sed "s/127.0.0.1/$host/g" "$here/site.yaml" >site.yaml
kestrel site init site.yaml
export KESTREL_SITE=$PWD/site.yaml
kestrel up --host "$host" >up.log 2>&1 &
up=$!
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
until grep -q '^ready' up.log; do kill -0 $up; sleep 0.2; done
kestrel release put release --name calorimeter

# The job's credentials can store payloads, and can change nothing else.
kestrel site user gains-job --calibrator --out job
KESTREL_SITE=$PWD/job/site.yaml "$here/job.sh" 1 2 3 &
job=$!

take_run() {
  kestrel run start --menu "$here/menu.yaml"
  until [[ $(kestrel blocks --json | wc -l) -ge 5 ]]; do sleep 0.2; done
  kestrel run stop
}
for run in 1 2 3; do take_run; done
wait $job

# For comparison, take the same runs again with their true gains, which are stored before each run begins.
for run in 4 5 6; do
  ./driver $run >"true-$run.txt"
  kestrel conditions put gains "true-$run.txt" --run $run
  take_run
done

saved_in() {
  until kestrel run list --json | grep "^{\"run\":$1," | grep '"drained":true' >/dev/null; do sleep 0.2; done
  kestrel events --run "$1" --stream physics --json | grep -o '"id":[0-9]*'
}
for run in 1 2 3; do
  saved_in $run >saved.txt
  saved_in $((run + 3)) | cmp - saved.txt
  echo "Run $run saved the same $(wc -l <saved.txt) events as its twin with the true gains."
  kestrel conditions list --run $run
  kestrel audit --run $run
done
