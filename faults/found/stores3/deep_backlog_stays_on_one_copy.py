"""The buffers are over 80% full with stage two on hold. Under a light beam one store of four is destroyed and written off, and 25 s later another.
Checks that lost copies are made again, and that this costs the beam nothing. With `control` the buffers are only 30% full."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent.parent / "stores"))
from lab import CONTROL, Broken, Site, run, say, until

SCENARIO = ("{rate: 1000, detector: {boards: 24, event_bytes: 6000}, menu: {stage1_pass: 0.04, saved: 0.002, low_priority: 0}, "
            "block: 500ms, buffer_bytes: 48MiB, spill_bytes: 0}")


def destroy(site: Site, node: str) -> None:
    site.kill(node)
    site.wipe(node)
    if not until(20, lambda: site.cli("node", "absent", node, "--lose-data").returncode == 0, 1):
        raise Broken(f"{node} cannot be written off")
    say(node, "is destroyed")


def main() -> list[str]:
    site = Site(racks=(0, 1, 2, 3), scenario=SCENARIO)
    site.start()
    site.must("stage2", "hold")
    site.must("run", "start", "--rate", 6000)  # to make a backlog quickly
    if not until(120, lambda: site.status()["buffer"]["fill"] > (0.3 if CONTROL else 0.79), 0.1):
        raise Broken("the buffer does not fill")
    site.must("run", "stop")
    time.sleep(3)
    site.must("run", "start", "--rate", 100)
    time.sleep(3)
    say(f"buffer {site.status()['buffer']['fill']:.0%}")
    destroy(site, "store-0")
    time.sleep(25)
    status = site.status()
    say(f"buffer {status['buffer']['fill']:.0%}", status["storage"])
    destroy(site, "store-1")
    site.must("stage2", "resume")
    site.must("run", "stop")
    if not site.drained(120):
        raise Broken("the runs did not drain")
    say(first := site.totals(1), second := site.totals(2))
    faults = [f"{first['destroyed_events']} parked events were destroyed"] if first["destroyed_events"] else []
    return faults + ([f"{second['dead_time_events']} events of the beam were lost"] if second["dead_time_events"] else [])


run(main, "the copies were made again, and the beam lost nothing")
