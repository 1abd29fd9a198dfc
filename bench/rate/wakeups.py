#!/usr/bin/env python3
"""Takes a fill, and prints what each role costs while the beam is steady: cores, threads that wait for one, and wake-ups of each process.

wakeups.py KESTREL fan-in.yaml --rate 6000

The figures come from the kernel's own count for each thread. A wake-up is one time that a thread was put on a core.
"""
import argparse
import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

ROLES = ("readout", "detector", "farm", "store", "control")


def processes(folder: str) -> dict[Path, str]:
    """Returns the role of each process of the site in a folder, by its entry in /proc."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if len(words) > 2 and words[1] in ROLES and any(folder in word for word in words):
                found[process] = words[1]
    return found


def sample(roles: dict[Path, str]) -> dict[Path, tuple[float, int, int, int]]:
    """Returns, for each thread, the time of the reading, its nanoseconds on a core and in a run queue, and its wake-ups."""
    threads = {}
    for process in roles:
        with suppress(OSError):
            for path in process.glob("task/*/schedstat"):
                ran, queued, wakeups = path.read_text().split()
                threads[path] = time.monotonic(), int(ran), int(queued), int(wakeups)
    return threads


def measure(folder: str, seconds: float) -> None:
    roles = processes(folder)
    before = sample(roles)
    time.sleep(seconds)
    cores, waiting, wakeups = (dict.fromkeys(ROLES, 0.0) for _ in range(3))
    for path, (at, ran, queued, woke) in sample(roles).items():
        if path in before:
            role, took = roles[path.parents[2]], at - before[path][0]
            cores[role] += (ran - before[path][1]) / 1e9 / took
            waiting[role] += (queued - before[path][2]) / 1e9 / took
            wakeups[role] += (woke - before[path][3]) / took
    for role, count in sorted(Counter(roles.values()).items()):
        print(f"{count} {role}: {cores[role]:.2f} cores, {waiting[role]:.0f} threads waiting;",
              f"each {1000 * cores[role] / count:.2f} ms/s, {wakeups[role] / count:.0f} wake-ups/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("scenario")
    parser.add_argument("--rate", required=True)
    parser.add_argument("--after", type=float, default=4, help="seconds of beam to leave out")
    parser.add_argument("--seconds", type=float, default=12, help="seconds to measure for")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        report, data = Path(folder, "report.json"), Path(folder, "data")
        command = [args.program, "fill", args.scenario, "--rate", args.rate, "--seed", str(random.randrange(1_000_000))]
        with subprocess.Popen([*command, "--dir", str(data), "--report", str(report)], stdout=output, stderr=output) as fill:
            while fill.poll() is None and not any(data.glob("readout-0/run-1/*/journal")):  # written at the first mark
                time.sleep(0.1)
            time.sleep(args.after)
            measure(folder, args.seconds)
        if not report.exists():
            output.seek(0)
            raise SystemExit("no report: " + output.read()[-1000:])
        r = json.loads(report.read_text())
        print(f"{args.rate}/s {'FAILED' if fill.returncode else 'passed'}: residence {'/'.join(f'{ms:.0f}' for ms in r['residence_ms'].values())} ms, "
              f"dead {r['dead_time_events']}, retried {r['retried_events']}, drain {r['drain_s']:.0f} s", *(v[:70] for v in (r["violations"] or [])[:2]))


if __name__ == "__main__":
    main()
