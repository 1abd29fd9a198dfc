#!/usr/bin/env bash
# Takes a fill on this machine in which each farm node has one core of its own, and the other nodes share the remaining cores.
# Losing farm nodes then takes their processor time away, as it would on a real site.
#
#   bench/overload/half-farm.sh KESTREL FARM_NODES bench/overload/half-farm.yaml [FLAGS OF FILL]
#
# FARM_NODES must be the number in the scenario, and the machine needs at least two cores more.
set -euo pipefail
kestrel=$1 farm_nodes=$2 work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
shift 2
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
shared_cores=$(IFS=,; echo "${cores[*]:farm_nodes}")
taskset -c "$shared_cores" "$kestrel" fill "$@" --dir "$work/data" &
fill=$!

# pin PID CORE moves a process and its workers. Workers that start later inherit the core.
pin() {
  taskset -a -p -c "$2" "$1" >/dev/null 2>&1 || true
  for child in $(pgrep -P "$1"); do pin "$child" "$2"; done
}
for ((node = 0; node < farm_nodes; node++)); do
  until pid=$(pgrep -P $fill -f " farm --index $node "); do kill -0 $fill; sleep 0.1; done
  pin "$pid" "${cores[node]}"
done
wait $fill
