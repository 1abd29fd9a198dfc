#!/usr/bin/env python3
"""A line with `sample: 10` fails on half of the events that it would select. docs/physicists.md says that with `--allow line_failed`
its yield lacks up to its `failed_events` (P141). With `control` the line has `sample: 1`."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))
from bench import CONTROL, Pulses, finish, main, taking  # noqa: E402

SAMPLE = 1 if CONTROL else 10
MENU = f"""name: m
streams: {{physics: {{priority: protected}}}}
lines: [{{name: high, stream: physics, sample: {SAMPLE}, stage1: ["any(fit, peak >= 80)"]}}]
"""


def case() -> str:
    with taking(Pulses(boards=2, rate=2000), MENU) as (site, _):
        time.sleep(8)
        finish(site)
        print(site.cli("lumi", "--good", "--line", "high", "--allow", "line_failed").stderr, end="")
        blocks = site.rows("lumi", "--line", "high")
        live, failed = sum(b["live_events"] for b in blocks), sum(b.get("failed_events", {}).get("high", 0) for b in blocks)
        weights = SAMPLE * sum("high" in e.get("lines", ()) for e in site.rows("events"))  # as in weight_high, with no prescale
        text = f"the yield is given as {weights / live:.1%} to {(weights + failed) / live:.1%}, and is 20%"
        print(text)
        return text if (weights + failed) / live < 0.16 else ""


main(case)
