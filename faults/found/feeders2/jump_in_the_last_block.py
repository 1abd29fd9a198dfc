#!/usr/bin/env python3
"""The counter of one readout of three jumps by 200,000 in the last block before `run stop`. The other two outvote it, so the site must record only their IDs (P95, P18, P22).
In the control the jump comes two blocks earlier."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent.parent / "feeders"))

from feedrig import CONTROL, SAVE_FEW, Beam, Feeder, Run, finish, main, wait  # noqa: E402

JUMP = 200_000


class Jumping(Beam):
    at = 3_600_000_000 - 2 * 10**9 * CONTROL

    def id_at(self, ns: int) -> int:
        return super().id_at(ns) + JUMP * (ns > self.at)

    def ns_of(self, event: int) -> int:
        return super().ns_of(event - JUMP * (event > JUMP))


class Skipping(Feeder):
    def packet(self, run: Run, events: range) -> bytes:
        return super().packet(run, events[-5:])


def case() -> str:
    beam = Beam()
    with beam.site(readouts=3) as site:
        feeders = [Feeder(site, beam, 0, range(4)), Feeder(site, beam, 1, range(4, 8)), Skipping(site, Jumping(), 2, range(8, 12))]
        for feeder in feeders:
            feeder.start()
        site.must("run", "start", "--boards", "--menu", site.menu(SAVE_FEW), "--wait", "80s")
        wait("beam", lambda: feeders[0].runs and feeders[0].beam_s() > 3.05)
        finish(site)
        if feeders[0].runs[1].stop_block != 4:
            raise RuntimeError("the stop missed its block")
        time.sleep(8)
        site.drained()
        runs = [site.totals(run["run"]) for run in site.rows("run", "list")]
        print(*runs, site.banner(), site.alarms(), sep="\n")
        invented = sum(run["events"] for run in runs) - 4 * beam.rate
        return f"{invented} IDs that belong to no collision are recorded, in {'a late run' if runs[1:] else 'the run'}" if invented else ""


main(case)
