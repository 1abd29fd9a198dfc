#!/usr/bin/env python3
"""Prints a fill's timeline from the traces that record.py made on each machine, and then where the processor time went.

join_traces.py --every 2 traces/*

A slice's age is that of its first event when the slice ended, which is a little less than its residence.
Times are in milliseconds. The slowest readouts are those for which slices waited longest, with their shares of all waiting.
"""
import argparse
import json
import lzma
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any


class Machine:
    def __init__(self, folder: Path) -> None:
        trace = json.loads(lzma.decompress((folder / "trace.json.xz").read_bytes()))
        self.samples: list[dict[str, Any]] = trace["samples"]
        self.moments: list[list[float]] = trace["moments"]  # the time, and the busy and the stolen ticks
        self.cores: int = trace["cores"]
        self.logs: dict[str, str] = trace["logs"]
        self.roles = "+".join(sorted({node.partition("-")[0] for node in self.logs}))

    def slices(self) -> Iterable[dict[str, float]]:
        return self.lines("slice")

    def lines(self, message: str) -> Iterable[dict[str, float]]:
        """The whole numbers of each line of the logs that has this message."""
        for line in (line for log in self.logs.values() for line in log.splitlines() if f" msg={message} " in line):
            numbers = {key: float(value) for key, value in re.findall(r" (\w+)=(\d+)\b", line)}
            yield numbers | {"time": datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp(), "durable": "durable=true" in line}

    def used(self, part: str, since: float, until: float) -> Counter[str]:
        first, last = (min(self.samples, key=lambda sample: abs(sample["time"] - when))[part] for when in (since, until))
        return Counter(last) - Counter(first)

    def busy_percent(self, since: float, until: float) -> float:
        ticks = self.used("machine", since, until)
        return 100 * (ticks["busy"] + ticks["stolen"]) / max(sum(ticks[kind] for kind in ("busy", "nice", "idle", "stolen")), 1)


def spread(values: Iterable[float]) -> str:
    """The median and the highest."""
    ordered = sorted(values) or [0]
    return f"{ordered[len(ordered) // 2]:4.0f}/{ordered[-1]:<4.0f}"


def describe(slices: list[dict[str, float]], seconds: float) -> str:
    built = [s for s in slices if s["durable"]]
    waits: Counter[int] = Counter()
    for s in slices:
        waits[int(s["slowest"])] += int(s["waited_ms"])
    slowest = " ".join(f"{readout}:{100 * waited // max(waits.total(), 1)}%" for readout, waited in waits.most_common(2))
    columns = [spread(s[key] for s in built) for key in ("events", "fetch_ms", "judge_ms", "write_ms")]
    age = spread(s["age_ms"] + s["fetch_ms"] + s["judge_ms"] + s["write_ms"] for s in built)
    return (f"{sum(s['events'] for s in built) / seconds:8.0f} {len(built):5} {len(slices) - len(built):4} {' '.join(columns)} {age} "
            f"{max((s['level'] for s in slices), default=0):3.0f} {slowest:16}")


def print_costs(roles: str, machines: list[Machine], since: float, until: float) -> None:
    print(f"\n{len(machines)} machines of {roles}")
    for part, unit in (("machine", 100), ("processes", 100), ("network", 1)):  # there are 100 ticks in a second
        total = sum((m.used(part, since, until) for m in machines), Counter[str]())
        print(f"  {part}, {'cores' if unit > 1 else 'a second'}:", ", ".join(f"{name} {n / unit / (until - since):.4g}" for name, n in total.most_common(9)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--every", type=int, default=2, metavar="SECONDS")
    parser.add_argument("--costs", type=int, nargs=2, metavar="SECOND", help="the part of the fill for which to give costs")
    parser.add_argument("traces", type=Path, nargs="+")
    args = parser.parse_args()
    by_roles: dict[str, list[Machine]] = defaultdict(list)
    for machine in map(Machine, args.traces):
        by_roles[machine.roles].append(machine)
    slices = [s for machines in by_roles.values() for m in machines for s in m.slices()]
    start, end = int(min(s["time"] for s in slices)), int(max(s["time"] for s in slices)) + 1
    print("  s events/s built lost    events     fetch     judge     write       age level slowest        | % busy or stolen; all are median/highest")
    for since in range(start, end, args.every):
        until = since + args.every
        busy = (f"{roles}{spread(m.busy_percent(since, until) for m in machines)}" for roles, machines in sorted(by_roles.items()))
        print(f"{since - start:3}", describe([s for s in slices if since <= s["time"] < until], args.every), "|", *busy)
    since, until = (start + second for second in args.costs or (0, end - start))
    for roles, machines in sorted(by_roles.items()):
        print_costs(roles, machines, since, until)


if __name__ == "__main__":
    main()
