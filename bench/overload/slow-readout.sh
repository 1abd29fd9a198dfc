#!/usr/bin/env bash
# Takes a fill on this machine, in which one readout's port is cut to a share of what it needs. Needs root and tc.
# The script measures that need over 3 s of beam, and then cuts the port for the rest of the fill.
#
#   unshare -n bench/overload/slow-readout.sh KESTREL READOUT PERCENT bench/overload/slow-readout.yaml [FLAGS OF FILL]
#
# READOUT is a number from 0. With a PERCENT of 1000, the fill shows what a healthy site saves.
set -euo pipefail
kestrel=$1 readout=$2 percent=$3 work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
shift 3
ip link set lo up
"$kestrel" fill "$@" --dir "$work/data" &
fill=$!
until [ -s "$work/data/site.yaml" ]; do kill -0 $fill; sleep 0.2; done

host=$(awk -v n="$readout" '/^[a-z]/ { role = $1 } role == "readout:" && $2 == "hosts:" && n-- == 0 { print $3 }' "$work/data/site.yaml")
set_port() { tc class replace dev lo parent 1: classid 1:1 htb rate "$1" burst 128k cburst 128k quantum 65536; }
sent_bytes() { tc -s class show dev lo classid 1:1 | awk '$1 == "Sent" { print $2 }'; }
tc qdisc add dev lo root handle 1: htb
set_port 20gbit
tc qdisc add dev lo parent 1:1 pfifo limit 1000
tc filter add dev lo parent 1: protocol ip u32 match ip src "$host/32" flowid 1:1

until [ "$(sent_bytes)" -gt 10000000 ]; do kill -0 $fill; sleep 0.2; done
before=$(sent_bytes)
sleep 3
need_kbit=$((($(sent_bytes) - before) * 8 / 3000))
set_port $((need_kbit * percent / 100))kbit
echo "readout-$readout needs $need_kbit kbit/s, and now has $percent% of that."
wait $fill
