#!/usr/bin/env python3
"""Prints the site file for 480 one-board readouts.

layout.py --readout 120 --store 20 HOST... > site.yaml

List the hosts from the fastest to the slowest. The readouts get the fastest machines, since every event waits for the
slowest readout. The two farm nodes that dispatch, control and the stores get the next, and the farm gets the rest.
"""
import argparse
import json
from itertools import groupby, islice

RACKS, CONTROL, DISPATCHERS = 10, 3, 2
HOT_EVERY, HOT_FACTOR = 20, 4  # as in 480-readouts.yaml


def is_hot(board: int) -> bool:
    return board % HOT_EVERY == HOT_EVERY // 2


def place_boards(boards: int, hosts: list[str]) -> list[str]:
    """Returns each board's host. The hot boards are placed first, and each board goes to the host with the fewest bytes."""
    weights = [HOT_FACTOR if is_hot(board) else 1 for board in range(boards)]
    load, places = dict.fromkeys(hosts, 0), [""] * boards
    for board in sorted(range(boards), key=lambda board: -weights[board]):
        places[board] = min(load, key=load.__getitem__)
        load[places[board]] += weights[board]
    return places


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--boards", type=int, default=480)
    parser.add_argument("--readout", type=int, required=True, metavar="MACHINES")
    parser.add_argument("--store", type=int, required=True, metavar="MACHINES")
    parser.add_argument("--control", type=int, default=CONTROL, metavar="MACHINES")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("hosts", nargs="+")
    args = parser.parse_args()
    hosts = iter(args.hosts)
    readout, dispatchers, control, store = (list(islice(hosts, count)) for count in (args.readout, DISPATCHERS, args.control, args.store))
    # Some virtual networks are slow between machines that have not lately spoken. One board keeps a dispatcher in touch with the farm.
    places = place_boards(args.boards - DISPATCHERS, readout) + dispatchers
    site = {
        "readout": [{"hosts": host, "nodes": len(list(boards))} for host, boards in groupby(places)],
        "control": [{"hosts": host, "rack": i} for i, host in enumerate(control)],
        "store": [{"hosts": host, "rack": i % RACKS} for i, host in enumerate(store)],
        "farm": [{"hosts": host, "workers": 1, "dispatcher": True} for host in dispatchers]
        + [{"hosts": host, "rack": i % RACKS, "workers": args.workers} for i, host in enumerate(hosts)],
    }
    print(f"racks: {RACKS}")
    for role, entries in site.items():
        print(f"{role}:", *(f"  - {json.dumps(entry)}" for entry in entries), sep="\n")


if __name__ == "__main__":
    main()
