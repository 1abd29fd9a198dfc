#!/usr/bin/env python3
"""Runs a probe of bare sockets and then a fill, in turn, and prints a line for each fill. Needs an idle machine.

rate.py --probe 'loopback 16 1 16 1048576' --runs 3 KESTREL reference.yaml@100% building.yaml@300000

A rate is events a second, or a share of what the probe has just reached. The probe is any
command that prints `events_per_s N` and `cpu_s_per_gb X`. Each run has a new seed.
Name several programs to compare them. The stores are in TMPDIR.
"""
import argparse
import json
import random
import re
import subprocess
import tempfile
from pathlib import Path

EVENT_GB = 120e-6


def probe(command: str) -> tuple[float, float]:
    """Returns events a second, and CPU-s/GB."""
    out = subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout
    figures = dict(re.findall(r"(\w+) ([\d.]+)", out))
    return float(figures["events_per_s"]), float(figures["cpu_s_per_gb"])


def fill(program: str, scenario: str, rate: int, seed: int) -> str:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        command = [program, "fill", scenario, "--rate", str(rate), "--seed", str(seed), "--dir", f"{folder}/data", "--report", str(path)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not path.exists():
            return "no report: " + done.stderr.strip()
        r = json.loads(path.read_text())
    gb = (r["events"] - r["dead_time_events"]) * EVENT_GB
    roles = " ".join(f"{role} {cpu / gb:.2f}" for role, cpu in r["beam_cpu_s"].items())
    return (
        f"{'FAILED' if done.returncode else 'passed'}, {sum(r['beam_cpu_s'].values()) / gb:.2f} CPU-s/GB ({roles}), "
        f"residence {'/'.join(f'{ms:.0f}' for ms in r['residence_ms'].values())} ms, drain {r['drain_s']:.1f} s, "
        f"stage one {r['stage1_us']['p50']:.1f} us, dead {r['dead_time_events']}, spilled {r['spilled_events']}, "
        f"partly built {r.get('partly_built', 0)}, retried {r['retried_events']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--probe", required=True)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("words", nargs="+", metavar="KESTREL|SCENARIO@RATE")
    args = parser.parse_args()
    for _ in range(args.runs):
        ceiling, cost = probe(args.probe)
        seed = random.randrange(1_000_000)
        print(f"probe {ceiling:.0f}/s, {cost:.2f} CPU-s/GB; seed {seed}", flush=True)
        for scenario, wanted in (word.rsplit("@", 1) for word in args.words if "@" in word):
            rate = round(ceiling * float(wanted[:-1]) / 100) if wanted.endswith("%") else int(wanted)
            for program in (word for word in args.words if "@" not in word):
                print(f"{program} {Path(scenario).name} {rate}/s ({rate / ceiling:.0%}): {fill(program, scenario, rate, seed)}", flush=True)


if __name__ == "__main__":
    main()
