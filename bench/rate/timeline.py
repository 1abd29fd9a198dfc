#!/usr/bin/env python3
"""Takes a fill, and prints how its slices, the processors and the disk fared from moment to moment.

timeline.py KESTREL reference.yaml --rate 120000

Each row covers a few seconds. `kev` is the thousands of events built each second. The next four columns are the
median and the worst, in ms, of a slice's age when it was given out and of its three stages. `idle` includes waiting for
the disk, and `steal` is time that a virtual machine's host kept; both are in cores. The last columns are of the disk that holds TMPDIR.
The lines after the rows sum up the fill, as phases.py describes.
"""
import argparse
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from phases import STAGES, Sample, Slice, print_cores, print_phases, print_slowest

SAMPLE_SECONDS = 0.5
GLANCE_SECONDS = 0.007  # between two counts of the runnable threads
EVENT_GB = 120e-6


def count_runnable() -> list[int]:
    """Counts the other threads that are running or ready to, again and again until the next sample is due."""
    counts, until = [], time.time() + SAMPLE_SECONDS
    while time.time() < until:
        time.sleep(GLANCE_SECONDS)
        counts.append(int(Path("/proc/loadavg").read_text().split()[3].split("/")[0]) - 1)
    return counts


def sample(folder: str) -> Sample:
    runnable = count_runnable()
    stat = {name: rest for name, *rest in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, idle, waiting, interrupts, soft, steal = (int(n) / os.sysconf("SC_CLK_TCK") for n in stat["cpu"][:8])
    device = os.stat(folder).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    disk = [int(n) for n in counters.read_text().split()] if counters.exists() else [0] * 17
    return Sample(time.time(), user + nice, system + interrupts + soft, idle + waiting, steal, int(stat["ctxt"][0]),
                  disk[6] * 512 / 1e6, disk[0] + disk[4] + disk[11], disk[9] / 1000, runnable)


def slices(data: Path) -> list[Slice]:
    """Returns what the builders logged of each slice that became durable, with the time as `at`."""
    found = []
    for log in data.glob("farm-*/node.log*"):
        for line in log.read_text(errors="replace").splitlines():
            if " msg=slice " in line and " durable=true " in line:
                numbers = {key: float(value) for key, value in re.findall(r" (\w+)=(\d+)\b", line)}
                found.append({**numbers, "at": datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp()})
    return found


def print_rows(built: list[Slice], samples: list[Sample], seconds: float) -> None:
    first, last = min(s["at"] for s in built), max(s["at"] for s in built)
    print("kev age fetch judge write idle steal MB/s kreq/s busy%")
    for a, b in pairwise([s for s in samples if first <= s.at <= last + seconds][:: round(seconds / SAMPLE_SECONDS)]):
        ended, took = [s for s in built if a.at <= s["at"] < b.at], b.at - a.at
        stages = [f"{statistics.median(ms):.0f}/{max(ms):.0f}" for ms in ([s[stage] for s in ended] or [0] for stage in STAGES)]
        print(f"{sum(s['events'] for s in ended) / took / 1000:.0f}", *stages,
              f"{(b.idle_s - a.idle_s) / took:.0f} {(b.steal_s - a.steal_s) / took:.0f} {(b.written_mb - a.written_mb) / took:.0f}",
              f"{(b.requests - a.requests) / took / 1000:.0f} {100 * (b.disk_busy_s - a.disk_busy_s) / took:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("scenario")
    parser.add_argument("--rate", required=True)
    parser.add_argument("--every", type=float, default=2, help="seconds in a row, or 0 for no rows")
    parser.add_argument("--after", type=float, default=3, help="seconds of beam to leave out of the sums")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        report, data = Path(folder, "report.json"), Path(folder, "data")
        command = [args.program, "fill", args.scenario, "--rate", args.rate, "--seed", str(random.randrange(1_000_000))]
        command += ["--dir", str(data), "--report", str(report)]
        samples = []
        with subprocess.Popen(command, stdout=output, stderr=output, env={**os.environ, "KESTREL_LOG": "debug"}) as fill:
            while fill.poll() is None:
                samples.append(sample(folder))
        if not report.exists():
            output.seek(0)
            raise SystemExit("no report: " + output.read()[-1000:])
        built, r = slices(data), json.loads(report.read_text())
    if args.every > 0:
        print_rows(built, samples, args.every)
    began = min(s["at"] for s in built)
    steady = [s for s in built if s["at"] >= began + args.after]
    print_phases(steady)
    print_slowest(steady, began)
    print_cores([s for s in samples if args.after <= s.at - began < r["beam_s"] - SAMPLE_SECONDS])
    gb = (r["events"] - r["dead_time_events"]) * EVENT_GB
    print(f"{args.rate}/s {'FAILED' if fill.returncode else 'passed'}: residence {'/'.join(f'{ms:.0f}' for ms in r['residence_ms'].values())} ms, "
          f"dead {r['dead_time_events']}, retried {r['retried_events']}, drain {r['drain_s']:.0f} s, CPU-s/GB {sum(r['beam_cpu_s'].values()) / gb:.2f}:",
          *(f"{role} {cpu / gb:.3f}" for role, cpu in r["beam_cpu_s"].items()), *(v[:50] for v in (r["violations"] or [])[:2]))


if __name__ == "__main__":
    main()
