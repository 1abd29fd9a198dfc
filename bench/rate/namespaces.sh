#!/usr/bin/env bash
# Takes a fill in the shape of fan-in.yaml, with the readouts in one network namespace and all other nodes in another.
# A veth pair with an MTU of 1,500 joins them. Like a network card, it lets the kernel pass 64 KiB at a time.
# It needs root and an idle machine of 32 cores. The stores are in TMPDIR.
#
#	namespaces.sh KESTREL SCENARIO RATE REPORT
set -euo pipefail
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
kestrel=$(realpath "$1") report=$(realpath "$4") work=$(mktemp -d)

unshare --net sleep infinity &
far=$!
trap 'kill $far; rm -rf "$work"' EXIT
while [ "$(readlink /proc/$far/ns/net)" = "$(readlink /proc/self/ns/net)" ]; do sleep 0.01; done
there() { nsenter --net="/proc/$far/ns/net" "$@"; }

ip link add eth0 mtu 1500 type veth peer name eth0 mtu 1500 netns $far
ip addr add 192.0.2.1/24 dev eth0
there ip addr add 192.0.2.2/24 dev eth0
for host in 3 4 5; do there ip addr add 192.0.2.$host/24 dev eth0; done
for device in lo eth0; do
	ip link set $device up
	there ip link set $device up
done

sed "s/^rate: .*/rate: $3/; s/^seed: .*/seed: $RANDOM/" "$2" > "$work/scenario.yaml"
cat > "$work/site.yaml" <<SITE
dir: data
scenario: scenario.yaml
readout: [{hosts: 192.0.2.1, nodes: ${READOUTS:-480}}]
farm: [{hosts: 192.0.2.2, nodes: ${FARM:-24}, workers: 3}]
store: [{hosts: 192.0.2.3, nodes: 2, rack: 0}, {hosts: 192.0.2.4, nodes: 2, rack: 1}, {hosts: 192.0.2.5, nodes: 2, rack: 2}]
control: [192.0.2.3, 192.0.2.4, 192.0.2.5]
SITE
"$kestrel" site init "$work/site.yaml" > /dev/null

fill=("$kestrel" fill --site "$work/site.yaml" --report "$report" --start-wait 90s --host)
others=()
there "${fill[@]}" 192.0.2.2 &> /dev/null &
others+=($!)
for host in 3 4 5; do # each would otherwise take the whole machine for its own
	there env GOMAXPROCS=4 "${fill[@]}" 192.0.2.$host &> /dev/null &
	others+=($!)
done
status=0
"${fill[@]}" 192.0.2.1 || status=$?
wait "${others[@]}" || true
exit $status
