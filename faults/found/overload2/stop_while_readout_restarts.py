#!/usr/bin/env python3
"""Five fed fills are each stopped, after a `run next`, while a readout is down for under a second, with no wait for it to catch up. No event may be lost.
The second argument is `ring` (the default) or `tcp`. With `long`, the readout is down for 4 s, which only a TCP feeder covers."""

import sys
import time

from staged import CONTROL, Site, main


def case(c: Site) -> str:
    for turn in range(5):
        c.begin(1)
        readout = c.of("readout")[turn % 2]
        if not CONTROL:
            c.kill(readout)
        c.must("run", "next")
        if turn % 2:
            c.up([readout])
        c.must("run", "stop")
        time.sleep(4 if "long" in sys.argv else 0.1 * turn)
        c.up([readout])
        c.drain()
    lost = {r["run"]: len(c.losses(r["run"])) for r in c.runs()}
    c.say(f"lost by run: {lost}; rings were full {len(c.record['gaps'])} times")
    return f"{sum(lost.values())} events are lost" if any(lost.values()) else ""


main(case, way="tcp" if "tcp" in sys.argv else "ring", readouts=2)
