#!/usr/bin/env python3
"""Takes the fill of hour.yaml, and records what every node uses. It exits with the fill's status.

FOLDER/use.jsonl gets a line for each node every 10 s. `hour.py --trend FOLDER` sums it up, also during the fill.
"""
import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROLES = ("readout", "farm", "store", "control", "mover")
MEASURES = ("megabytes", "threads", "descriptors", "processes", "files")
PARTS = 6


def children(pid: int) -> list[int]:
    return [int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]


def family(pid: int) -> list[int]:
    return [pid] + [member for child in children(pid) for member in family(child)]


def uses(fill: int, data: Path) -> Iterator[dict[str, Any]]:
    """Gives what each node uses, with the processes that it has started. Memory leaves out files and the readout's buffer."""
    for pid in children(fill):
        with contextlib.suppress(OSError, IndexError, KeyError, ValueError):  # the fill has just killed it
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if words[1] not in ROLES:
                continue
            node = f"{words[1]}-{words[words.index('--index') + 1]}"
            members = family(pid)
            statuses = [dict(line.split(":", 1) for line in Path(f"/proc/{member}/status").read_text().splitlines()) for member in members]
            yield {
                "node": node,
                "pid": pid,
                "megabytes": round(sum(int(status["RssAnon"].split()[0]) for status in statuses) * 1024 / 1e6),
                "threads": sum(int(status["Threads"]) for status in statuses),
                "descriptors": sum(len(os.listdir(f"/proc/{member}/fd")) for member in members),
                "processes": len(members),
                "files": sum(len(files) for _, _, files in os.walk(data / node)),
            }


def trend(folder: Path) -> None:
    """Prints the most that each node had of each thing, in each sixth of the record."""
    by_node: dict[str, list[dict[str, Any]]] = defaultdict(list)
    for use in map(json.loads, (folder / "use.jsonl").read_text().splitlines()):
        by_node[use["node"]].append(use)
    length = 1 + max(use["s"] for record in by_node.values() for use in record)
    print(f"The most in each {length / PARTS:.0f} s:\n{'':10} lives", *(f"{measure:{5 * PARTS}}" for measure in MEASURES))
    for node, record in sorted(by_node.items()):
        parts = [[use for use in record if use["s"] * PARTS // length == part] for part in range(PARTS)]
        columns = ("".join(f"{max((use[measure] for use in part), default=0):<5}" for part in parts) for measure in MEASURES)
        print(f"{node:10} {len({use['pid'] for use in record}):<5}", *columns)


def take(kestrel: str, scenario: Path, folder: Path, seed: int) -> int:
    (folder / "tape").mkdir(parents=True)
    tape = (folder / "tape").resolve().as_uri()
    transfer = {"to": [tape, {"url": tape, "format": "parquet", "streams": ["scouting"]}], "free": True}
    (folder / "scenario.yaml").write_text(f"{scenario.read_text()}seed: {seed}\ntransfer: {json.dumps(transfer)}\n")
    began = time.monotonic()
    command = [kestrel, "fill", str(folder / "scenario.yaml"), "--dir", str(folder / "data"), "--report", str(folder / "report.json")]
    with subprocess.Popen(command) as fill, open(folder / "use.jsonl", "w", buffering=1) as record:
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return fill.wait(10)
            with contextlib.suppress(OSError):  # the fill has just ended
                record.writelines(json.dumps({"s": round(time.monotonic() - began)} | use) + "\n" for use in uses(fill.pid, folder / "data"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder, on a disk with 12 GB free")
    parser.add_argument("--kestrel", default="kestrel", help="the program")
    parser.add_argument("--scenario", type=Path, default=HERE / "hour.yaml", help="one that gives no seed and no destination")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="new each time")
    parser.add_argument("--trend", action="store_true", help="only sum up the folder's record")
    args = parser.parse_args()
    status = 0 if args.trend else take(args.kestrel, args.scenario, args.folder, args.seed)
    trend(args.folder)
    sys.exit(status)


if __name__ == "__main__":
    main()
