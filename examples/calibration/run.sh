#!/usr/bin/env bash
# Measures the momentum scale on J/ψ that wait for stage two, and has them decided with it.
# It needs kestrel and go on the PATH, and works in the current folder.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
go -C "$here" build -o "$PWD/peak" .
export KESTREL_DIR=$PWD/data
kestrel up "$here/site.yaml" >up.log 2>&1 &
up=$!
trap 'kill $up; wait $up' EXIT
until grep -q '^ready' up.log; do kill -0 $up && sleep 0.2; done

# Take a run with stage two held, and look at what it parks.
kestrel stage2 hold
kestrel run start --menu "$here/menu.yaml" --for 4s
until [[ $(kestrel run list --json) == *'"ended":true'* ]]; do sleep 0.5; done
kestrel export --parked 100000 --format parquet --columns 'dimuons_*' --out sample
read -r before scale < <(./peak sample/*.parquet)
echo "Parked: the peak is at $before GeV, so momenta must grow by a factor of $scale."

# Give stage two its own field, and let it go on.
field=$(awk "BEGIN { print 1.96 * $scale }")
{ cat "$here/menu.yaml"; echo "stage2_calibration: {field_tesla: $field}"; } >calibrated.yaml
kestrel stage2 move calibrated.yaml
kestrel stage2 resume
kestrel export --follow --format parquet --columns 'dimuons_*' --out saved
read -r after _ < <(./peak saved/*.parquet)
echo "Saved: the peak is at $after GeV, with a field of $field T."

kestrel replay
kestrel audit
kestrel history
