#!/usr/bin/env python3
"""Fills one large block with each program in turn, reads it back, and prints a line of costs for each fill.

block.py --runs 3 --seconds 4,12,40 OLD_KESTREL NEW_KESTREL
"""
import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

SCENARIO = Path(__file__).with_name("block.yaml")
READS = ["decisions", "decisions --json", "events"]


def note_peaks(parent: int, peaks: dict[str, int]) -> None:
    """Raises each role's entry to the peak resident megabytes of its largest process below parent."""
    try:
        for children in Path(f"/proc/{parent}/task").glob("*/children"):
            for child in children.read_text().split():
                command = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                status = dict(line.split(":", 1) for line in Path(f"/proc/{child}/status").read_text().splitlines())
                for role, peak in peaks.items():
                    if any(word == role or word.startswith(role + "-") for word in command):
                        peaks[role] = max(peak, int(status.get("VmHWM", "0").split()[0]) >> 10)
    except (FileNotFoundError, ProcessLookupError):
        pass  # the fill is ending


def fill(program: str, seconds: int, folder: Path) -> str:
    report, peaks = folder / "report.json", {"farm": 0, "store": 0}
    scenario = folder / SCENARIO.name
    scenario.write_text(SCENARIO.read_text().replace("40s", f"{seconds}s"))
    command = [program, "fill", str(scenario), "--dir", str(folder / "data"), "--report", str(report)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            note_peaks(process.pid, peaks)
            time.sleep(0.1)
    r = json.loads(report.read_text())
    verdict = "FAILED" if process.returncode else "passed"
    return f"{verdict}, {r['events']} IDs, {r['dead_time_events']} dead, drain {r['drain_s']:.1f} s, farm {peaks['farm']} MB, store {peaks['store']} MB"


def read(program: str, words: str, data: Path) -> str:
    began = time.monotonic()
    process = subprocess.Popen([program, *words.split(), "--run", "1", "--dir", str(data)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    cost = f"{time.monotonic() - began:.2f} s, {usage.ru_utime + usage.ru_stime:.2f} CPU-s, {usage.ru_maxrss >> 10} MB"
    return f"{words} {'FAILED' if status else cost}"


def measure(program: str, seconds: int) -> str:
    with tempfile.TemporaryDirectory() as name:
        costs, data = [fill(program, seconds, Path(name))], Path(name, "data")
        with subprocess.Popen([program, "up", "--dir", str(data)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                subprocess.run([program, "decisions", "0", "--all", "--run", "1", "--dir", str(data)], capture_output=True, check=False)
                costs += [read(program, words, data) for words in READS]
            finally:
                cluster.terminate()
    return "; ".join(costs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seconds", default="4,12,40", help="the lengths of the block; 40 gives production's 30 million IDs")
    parser.add_argument("programs", nargs="+", metavar="KESTREL")
    args = parser.parse_args()
    for _ in range(args.runs):
        for seconds in args.seconds.split(","):
            for program in args.programs:
                print(f"{program}: {measure(program, int(seconds))}", flush=True)


if __name__ == "__main__":
    main()
