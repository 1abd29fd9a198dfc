#!/usr/bin/env bash
# Finds the top rate of a small site in a network namespace, to compare with `kestrel plan`. Each readout has a link of MBIT Mbit/s,
# each farm node has one of the three cores from CORE on, and the other nodes share the fourth. It needs root and tc.
#
#   unshare -n bench/size/plan/search.sh KESTREL MBIT CORE bench/size/plan/farm.yaml --rate 10000
set -euo pipefail
kestrel=$1 mbit=$2 core=$3 work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
shift 3
ip link set lo up
ip address add 192.0.2.0/24 dev lo # readouts pack only for addresses other than their own and loopback
tc qdisc add dev lo root handle 1: htb
for i in 1 2 3; do
  tc class add dev lo parent 1: classid 1:$i htb rate "${mbit}mbit" burst 256k cburst 256k quantum 65536
  tc filter add dev lo parent 1: protocol ip u32 match ip src 192.0.2.$i/32 flowid 1:$i
done
cat >"$work/site.yaml" <<END
readout: ["192.0.2.[1-3]"]
farm: ["192.0.2.[4-6]"]
store: ["192.0.2.[7-9]"]
control: [192.0.2.10]
END
"$kestrel" site init "$work/site.yaml" >/dev/null
for i in {1..10}; do
  taskset -c $((core + (i >= 4 && i <= 6 ? i - 4 : 3))) "$kestrel" search "$@" --repeats 1 --site "$work/site.yaml" --host 192.0.2.$i >"$work/$i.out" 2>&1 &
done
wait
cat "$work/1.out"
grep -o '"bottleneck": *{[^}]*}' -z "$work"/run-*.json | tr -d ' \n' | tr '\0' '\n'
