#!/usr/bin/env bash
# Takes a fill on this machine, with each farm node behind a port of MBIT Mbit/s. Needs root and tc.
#
#   unshare -n bench/overload/slow-ports.sh KESTREL MBIT bench/overload/slow-ports.yaml [FLAGS OF FILL]
set -euo pipefail
kestrel=$1 mbit=$2 work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
shift 2
ip link set lo up
"$kestrel" fill "$@" --dir "$work/data" &
fill=$!
until [ -s "$work/data/site.yaml" ]; do kill -0 $fill && sleep 0.2; done

tc qdisc add dev lo root handle 1: htb
port=0
for host in $(awk '/^[a-z]/ { role = $1 } role == "farm:" && $2 == "hosts:" { print $3 }' "$work/data/site.yaml"); do
  port=$((port + 1))
  tc class add dev lo parent 1: classid 1:$port htb rate "${mbit}mbit" burst 256k cburst 256k quantum 65536
  tc qdisc add dev lo parent 1:$port pfifo limit 20000
  tc filter add dev lo parent 1: protocol ip u32 match ip dst "$host/32" flowid 1:$port
done
wait $fill
