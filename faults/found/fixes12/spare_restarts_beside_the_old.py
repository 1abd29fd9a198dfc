#!/usr/bin/env python3
"""A spare has a readout's place, and the old machine runs too. The spare's process restarts under beam, and its feeder is back 6 s later with all events. None may be lost.
With `marking` the old machine's card gets the timing signal, and so marks; with `still` too, its counter stands still. With `twice` it happens in two fills.
With `tcp` the feeders use TCP. In the control the old machine stays off."""

import sys
import time

sys.dont_write_bytecode = True

from spare_loses_its_place import CONTROL, SAVE_FEW, Beam, Feeder, Run, finish, main, moves, start_spare, summary, unbuilt  # noqa: E402


class Uncabled(Feeder):
    def packet(self, run: Run, events: range) -> bytes:
        return b""


def case() -> str:
    beam, ring = Beam(), 0 if "tcp" in sys.argv else 16 << 20
    with beam.site(readouts=3) as site:
        time.sleep(4)
        site.kill("readout-2")
        start_spare(site)
        time.sleep(5)
        if not CONTROL:
            site.start("readout-2")
        time.sleep(3)
        feeders = [Feeder(site, beam, at, range(4 * r, 4 * r + 4), ring_bytes=ring) for r, at in enumerate((0, 1, 40))]
        feeders += [Uncabled(site, Beam(rate=0) if "still" in sys.argv else beam, 2, range(8, 12), ring_bytes=16 << 20)] if "marking" in sys.argv else []
        try:
            for feeder in feeders:
                feeder.start()
            for _ in range(2 if "twice" in sys.argv else 1):
                site.must("run", "start", "--boards", "--menu", site.menu(SAVE_FEW), "--wait", "80s")
                time.sleep(3)
                feeders[2].away = True
                time.sleep(0.5)
                site.kill("spare")
                start_spare(site)
                time.sleep(5.5)
                feeders[2].away = False
                time.sleep(8)
                finish(site)
        finally:
            for feeder in feeders:
                feeder.done = True
        lost = {run["run"]: unbuilt(site, run["run"]) for run in site.rows("run", "list")}
        print(moves(site), list(site.alarms()))
        return "; ".join(f"run {run} lost {summary(events)}" for run, events in lost.items() if events)


main(case)
