#!/usr/bin/env bash
# Takes a fill in the shape of fan-in-faults.yaml, with the readouts in one network namespace and all other nodes in another.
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
racks=({0..9}) # each is one host, with three farm nodes and a store
for rack in "${racks[@]}"; do there ip addr add "192.0.2.1$rack/24" dev eth0; done
each_rack() { for rack in "${racks[@]}"; do echo "  - {hosts: 192.0.2.1$rack, rack: $rack, nodes: $1}"; done; }
for device in lo eth0; do
	ip link set $device up
	there ip link set $device up
done

sed "s/^rate: .*/rate: $3/; s/^seed: .*/seed: $RANDOM/" "$2" > "$work/scenario.yaml"
cat > "$work/site.yaml" <<SITE
dir: data
scenario: scenario.yaml
readout: [{hosts: 192.0.2.1, nodes: ${READOUTS:-480}}]
farm:
$(each_rack 3)
store:
$(each_rack 1)
control: [192.0.2.10, 192.0.2.11, 192.0.2.12]
SITE
"$kestrel" site init "$work/site.yaml" > /dev/null

fill=("$kestrel" fill --site "$work/site.yaml" --report "$report" --start-wait 90s --host)
others=()
for rack in "${racks[@]}"; do # each would otherwise take the whole machine for its own
	there env GOMAXPROCS=4 "${fill[@]}" "192.0.2.1$rack" &> /dev/null &
	others+=($!)
done
status=0
"${fill[@]}" 192.0.2.1 || status=$?
wait "${others[@]}" || true
exit $status
