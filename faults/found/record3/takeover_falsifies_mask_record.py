#!/usr/bin/env python3
"""A board is unmasked while a readout is cut off, and the dispatcher changes just as the cut heals. The run's record of its masks then
contradicts the decisions. It is a race, so it is tried in several fills. With `control` the dispatcher is left alone."""
from __future__ import annotations

import signal
import time

from rig import CONTROL, Scene, main, send

from storms import Nemesis


def case(c: Scene) -> str:
    c.begin(0)
    c.drain()
    away = c.of("readout")[-1:]
    for lead in 0.3, 0.8, 0.0, 1.2, 0.55:
        c.must("board", "mask", "7")
        c.must("run", "start", "--boards", "--wait", "30s", timeout=40)
        time.sleep(2.3)
        dispatcher = Nemesis(c, None, 0).dispatcher()  # type: ignore[arg-type]
        c.part(away, c.nodes)
        time.sleep(0.5)
        c.must("board", "unmask", "7")
        time.sleep(2.5)
        c.part(away, c.nodes, -1)
        time.sleep(lead)
        if not CONTROL:
            send(dispatcher.proc, signal.SIGSTOP)
            time.sleep(0.6)
            send(dispatcher.proc, signal.SIGCONT)
        time.sleep(1.5)
        run = c.drain()[-1]
        schedule = [(max(m["from_id"], m.get("began_id", 0)), m["boards"] or []) for m in run["masks"]]
        wrong = [n for n, d in c.decisions(run["run"]).items() if d.get("masked_boards", []) != next((b for at, b in reversed(schedule) if at <= n), [])]
        c.say(f"run {run['run']} records {run['masks']}; {len(wrong)} decisions differ")
        if wrong:
            return f"{len(wrong)} events, from {wrong[0]} to {wrong[-1]}, do not have the mask that run {run['run']} records: {run['masks']}"
    return ""


main(case, way="tcp", readouts=4, farms=2, racks=(0, 1), controls=1, rate=1500)
