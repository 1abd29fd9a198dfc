#!/usr/bin/env python3
"""Starts a site with many farm nodes and no run, with each program in turn, and prints what the median farm node costs.

idle.py --runs 3 --farms 10,30,100 OLD_KESTREL NEW_KESTREL
"""
import argparse
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

SCENARIO = Path(__file__).with_name("idle.yaml")
SETTLE_S, WATCH_S = 3, 6


def children(pid: int, role: str) -> list[int]:
    pids = [int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
    return [child for child in pids if Path(f"/proc/{child}/cmdline").read_text().split("\0")[1] == role]


def used(pid: int) -> tuple[float, int, int]:
    """Returns a process's CPU seconds, the times that its threads were scheduled, and its threads."""
    threads = [[int(word) for word in path.read_text().split()] for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(t[0] for t in threads) / 1e9, sum(t[2] for t in threads), len(threads)


def measure(program: str, farms: int) -> str:
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder, SCENARIO.name)
        scenario.write_text(re.sub(r"farm: \d+", f"farm: {farms}", SCENARIO.read_text()))
        began = time.monotonic()
        with subprocess.Popen([program, "up", str(scenario), "--dir", f"{folder}/data"], stdout=subprocess.PIPE, text=True) as site:
            try:
                if not any(line.startswith("ready") for line in site.stdout or []):
                    return "FAILED to start"
                ready = time.monotonic() - began
                time.sleep(SETTLE_S)
                before = {pid: used(pid) for pid in children(site.pid, "farm")}
                leader = max(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in children(site.pid, "control"))
                time.sleep(WATCH_S)
                after = {pid: used(pid) for pid in before}
            finally:
                site.terminate()
    cores, wakes = (statistics.median(after[pid][i] - before[pid][i] for pid in before) / WATCH_S for i in (0, 1))
    threads = statistics.median(figures[2] for figures in after.values())
    return f"{farms} farm nodes ready in {ready:.1f} s; each {cores:.4f} cores, {wakes:.0f} wake-ups/s, {threads:.0f} threads; control's leader {leader} open files"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--farms", default="10,30,100")
    parser.add_argument("programs", nargs="+", metavar="KESTREL")
    args = parser.parse_args()
    for _ in range(args.runs):
        for farms in args.farms.split(","):
            for program in args.programs:
                print(f"{program}: {measure(program, int(farms))}", flush=True)


if __name__ == "__main__":
    main()
