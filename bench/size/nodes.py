#!/usr/bin/env python3
"""Prints the site file for nodes.yaml: so many tenths of production's nodes, dealt among the machines named.

nodes.py --tenths 10 --control c0 c1 c2 --dispatcher d0 d1 --store s0 s1 s2 --readout r0 r1 ... --farm f0 f1 ... > site.yaml

Each role's machines take the three racks in turn. The two farm nodes that dispatch should have machines of their own.
"""
import argparse
import json

NODES_IN_A_TENTH = {"readout": 48, "farm": 200, "store": 20}
RACKS, DISPATCHERS = 3, 2


def deal(nodes: int, hosts: list[str]) -> list[dict[str, object]]:
    return [{"hosts": host, "nodes": len(range(i, nodes, len(hosts))), "rack": i % RACKS} for i, host in enumerate(hosts)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tenths", type=int, default=1)
    for role in ("control", "dispatcher", *NODES_IN_A_TENTH):
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    args = parser.parse_args()
    nodes = {role: each * args.tenths for role, each in NODES_IN_A_TENTH.items()}
    dispatchers = [entry | {"dispatcher": True} for entry in deal(DISPATCHERS, args.dispatcher)]
    site = {
        "control": deal(len(args.control), args.control),
        "readout": deal(nodes["readout"], args.readout),
        "farm": [entry | {"workers": 1} for entry in dispatchers + deal(nodes["farm"] - DISPATCHERS, args.farm)],
        "store": deal(nodes["store"], args.store),
    }
    for role, entries in site.items():
        print(f"{role}:", *(f"  - {json.dumps(entry)}" for entry in entries), sep="\n")


if __name__ == "__main__":
    main()
