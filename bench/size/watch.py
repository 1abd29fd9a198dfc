#!/usr/bin/env python3
"""Runs a command, such as a fill, and prints every so often what the nodes that it has started on this machine use.

watch.py --every 10 kestrel fill nodes.yaml --site site.yaml --host f0

A line gives a role's processes and their cores in all, and then the most that one of them has of each thing.
"""
import argparse
import contextlib
import os
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

ROLES = ("readout", "farm", "store", "control")


class Use(NamedTuple):
    role: str
    cpu_s: float
    megabytes: float
    threads: int
    files: int


def nodes(parent: int) -> dict[int, Use]:
    found = {}
    for pid in [int(child) for task in Path(f"/proc/{parent}/task").iterdir() for child in (task / "children").read_text().split()]:
        with contextlib.suppress(OSError, IndexError):  # the fill has just killed it
            role = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            resident, shared = (int(pages) for pages in Path(f"/proc/{pid}/statm").read_text().split()[1:3])
            if role in ROLES:
                cpu_s = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
                found[pid] = Use(role, cpu_s, (resident - shared) * os.sysconf("SC_PAGESIZE") / 1e6, int(stat[17]), len(os.listdir(f"/proc/{pid}/fd")))
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--every", type=float, default=10, metavar="SECONDS")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    began = then = time.monotonic()
    before: dict[int, Use] = {}
    with subprocess.Popen(args.command) as command:
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                sys.exit(command.wait(args.every))
            with contextlib.suppress(OSError):  # the command has just ended
                after, now = nodes(command.pid), time.monotonic()
                by_role: dict[str, list[tuple[float, Use]]] = defaultdict(list)
                for pid, use in after.items():
                    by_role[use.role].append(((use.cpu_s - (before[pid].cpu_s if pid in before else 0)) / (now - then), use))
                for role, all_of in sorted(by_role.items()):
                    cores, uses = zip(*all_of)
                    print(f"use {now - began:4.0f} s  {role:7} {len(uses):3} nodes, {sum(cores):.2f} cores; at most {max(cores):.3f} cores,",
                          f"{max(u.megabytes for u in uses):.0f} MB of its own, {max(u.threads for u in uses)} threads, {max(u.files for u in uses)} files", flush=True)
                before, then = after, now


if __name__ == "__main__":
    main()
