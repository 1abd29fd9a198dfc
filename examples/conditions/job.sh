#!/usr/bin/env bash
# The calibration job. Once a run has ended, it fits the gains on the run's parked laser events, and stores them.
# Its arguments are the runs' numbers. It can be started again at any point.
set -euo pipefail
for run in "$@"; do
  until kestrel run list --json | grep "^{\"run\":$run," | grep '"ended":true' >/dev/null; do sleep 0.3; done
  [[ $(kestrel conditions list --run "$run" --json) == *'"state":"waiting"'* ]] || continue
  kestrel export --run "$run" --parked 1000 --line laser --format parquet --payloads 0-7 --columns 'payload_*' --out "laser-$run"
  ./fit "laser-$run"/*.parquet >"gains-$run.txt"
  kestrel conditions put gains "gains-$run.txt" --run "$run"
done
