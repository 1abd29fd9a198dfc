#!/usr/bin/env python3
"""Prints where a fill's time went, from the traces that record.py made on each machine.

time_table.py --seconds 12 75 traces/*

It gives the phases of a slice, what each kind of machine was doing, and why the last readout of each slice was last.
Slices that were fetched in several steps are counted apart, and their readouts' times are those of the first step.
"""
import argparse
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from join_traces import Machine
from layout import is_hot

Slice = dict[str, float]
PHASES: dict[str, Callable[[Slice], float]] = {
    "waiting for a builder": lambda s: s["age_ms"],
    "half of the readouts have sent": lambda s: s["half_ms"],
    "90% have sent": lambda s: s["most_ms"],
    "the last has sent": lambda s: s["last_ms"],
    "the long tail, from 90% to the last": lambda s: s["last_ms"] - s["most_ms"],
    "further steps": lambda s: s["fetch_ms"] - s["last_ms"],
    "judging": lambda s: s["judge_ms"],
    "writing to two stores": lambda s: s["write_ms"],
    "in all": lambda s: s["age_ms"] + worked_ms(s),
    "(events)": lambda s: s["events"],
}
KESTREL = ("readout", "detector", "farm", "(judging)", "store", "control", "fill")  # as record.py names them


def worked_ms(s: Slice) -> float:
    return s["fetch_ms"] + s["judge_ms"] + s["write_ms"]


def began(s: Slice) -> float:
    return s["time"] - worked_ms(s) / 1000


def print_phases(title: str, slices: list[Slice]) -> None:
    print(f"\n{len(slices)} slices {title}, in ms: the median, the 90th and 99th percentiles, and the worst")
    for name, of in PHASES.items() if slices else ():
        ordered = sorted(map(of, slices))
        print(f"  {name:40}", *(f"{ordered[min(int(share * len(ordered)), len(ordered) - 1)]:6.0f}" for share in (0.5, 0.9, 0.99, 1)))


def print_shares(roles: str, machines: list[Machine], since: float, until: float) -> None:
    """Kestrel's own system calls count as its computing. All else that is busy carries the network: the tunnel and the kernel's threads."""
    ticks, processes = (sum((m.used(part, since, until) for m in machines), Counter[str]()) for part in ("machine", "processes"))
    running, own = ticks["busy"] + ticks["nice"], sum(processes[kind] for kind in KESTREL)
    computing = running * own / processes.total()
    shares = {"computing": computing, "network": running - computing, "disk": ticks["disk"], "waiting for the host": ticks["stolen"], "idle": ticks["idle"] - ticks["disk"]}
    print(f"  {len(machines):3} of {roles:13}", ", ".join(f"{name} {100 * share / sum(shares.values()):.1f}%" for name, share in shares.items()))


def print_builders_waits(machines: list[Machine], since: float, until: float) -> None:
    """Looks every 10 ms at what each builder's slices are doing, and counts the first that holds of these."""
    names, counts = ("judging", "fetching, before 90%", "fetching, in the tail", "fetching, in further steps", "writing", "no slice"), Counter[int]()
    for m in machines:
        doing = [len(names) - 1] * int(100 * (until - since))
        for s in (s for s in m.slices() if "last_ms" in s):
            at = 100 * (began(s) - since)
            for what, ms in (1, s["most_ms"]), (2, s["last_ms"] - s["most_ms"]), (3, s["fetch_ms"] - s["last_ms"]), (0, s["judge_ms"]), (4, s["write_ms"]):
                for moment in range(max(round(at), 0), min(round(at + ms / 10), len(doing))):
                    doing[moment] = min(doing[moment], what)
                at += ms / 10
        counts.update(doing)
    print("\nA builder's time:", "; ".join(f"{name} {100 * counts[i] / counts.total():.0f}%" for i, name in enumerate(names)))


def stolen_cores(m: Machine, since: float, until: float) -> float:
    first, last = m.moments[max(bisect(m.moments, [since]) - 1, 0)], m.moments[min(bisect(m.moments, [until]), len(m.moments) - 1)]
    return (last[2] - first[2]) / 100 / max(last[0] - first[0], 0.01)


def why_last(s: Slice, builder: Machine, readout: Machine) -> str:
    tail = began(s) + s["most_ms"] / 1000, began(s) + s["last_ms"] / 1000
    if 2 * s["stood_ms"] > s["last_ms"] - s["most_ms"]:
        return "the builder stood still"
    if s["last_asked_ms"] > s["most_ms"]:
        return "a hot board's further piece was asked for late" if is_hot(int(s["last"])) else "it was asked late"
    if stolen_cores(readout, *tail) >= 1:
        return "its host took a core or more from its machine"
    if stolen_cores(builder, *tail) >= 1:
        return "only the builder's host took a core or more"
    return "it has a hot board" if is_hot(int(s["last"])) else "none of these"


def print_tails(machines: list[Machine], chosen: Callable[[Slice], bool]) -> None:
    machine_of = {int(node.partition("-")[2]): m for m in machines for node in m.logs if node.startswith("readout-")}
    reasons, places = Counter[str](), Counter[Machine]()
    for builder, s in ((m, s) for m in machines for s in m.slices() if chosen(s)):
        readout, tail = machine_of[int(s["last"])], int(s["last_ms"] - s["most_ms"])
        reasons[why_last(s, builder, readout)] += tail
        places[readout] += tail
    print("\nWhy the last readout was last, as shares of all the tails' time")
    for reason, ms in reasons.most_common():
        print(f"  {100 * ms / reasons.total():3.0f}% {reason}")
    print("  The worst 1, 5, 10 and 20 machines had", *(f"{100 * sum(ms for _, ms in places.most_common(n)) / places.total():.0f}%" for n in (1, 5, 10, 20)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=int, nargs=2, required=True, metavar="SECOND", help="the part of the fill to look at")
    parser.add_argument("traces", type=Path, nargs="+")
    args = parser.parse_args()
    machines = [Machine(folder) for folder in args.traces]
    slices = [s for m in machines for s in m.slices()]
    since, until = (min(s["time"] for s in slices) + second for second in args.seconds)

    def chosen(s: Slice) -> bool:
        return bool(s["durable"]) and "last_ms" in s and since <= s["time"] < until

    for title, further in ("in one step", False), ("in several steps", True):
        print_phases(title, [s for s in slices if chosen(s) and (s["steps"] > 1) == further])
    by_roles: dict[str, list[Machine]] = defaultdict(list)
    for m in machines:
        by_roles[m.roles].append(m)
    print("\nThe machines' processor time")
    for roles, alike in sorted(by_roles.items()):
        print_shares(roles, alike, since, until)
    print_builders_waits(by_roles["farm"], since, until)
    print_tails(machines, chosen)


if __name__ == "__main__":
    main()
