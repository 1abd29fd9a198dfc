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

children_of() { cat /proc/"$1"/task/*/children 2>/dev/null || true; }

# farm_node N prints the process of that farm node, and fails if it has not started.
farm_node() {
  for child in $(children_of $fill); do
    if [[ $(tr '\0' ' ' </proc/"$child"/cmdline) == *" farm --index $1 "* ]]; then echo "$child" && return; fi
  done 2>/dev/null
  return 1
}

# pin PID CORE moves a process and its workers. Workers that start later inherit the core.
pin() {
  taskset -a -p -c "$2" "$1" >/dev/null 2>&1 || true
  for child in $(children_of "$1"); do pin "$child" "$2"; done
}
for ((node = 0; node < farm_nodes; node++)); do
  until pid=$(farm_node $node); do kill -0 $fill; sleep 0.1; done
  pin "$pid" "${cores[node]}"
done
wait $fill
