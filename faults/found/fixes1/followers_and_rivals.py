"""A following export and transfer start while two racks of stores are away for 40 s, and must wait. Then two `transfer --free` run at once, to two places.
One that reports success must be the place of every block (P147). With `control` the stores stay, and the transfers take turns."""

import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent.parent / "stores"))
from lab import CONTROL, Site, run, say


def main() -> list[str]:
    site = Site(scenario="{rate: 1000, detector: {boards: 24, event_bytes: 6000}, menu: {stage1_pass: 0.1, saved: 0.02}, block: 100ms}")

    def begin(*args: str) -> subprocess.Popen[str]:
        return subprocess.Popen([site.binary, *args, "--run", "1", "--site", site.file], stdout=subprocess.DEVNULL, stderr=open(site.dir / f"{Path(args[-1]).name}.err", "w"), text=True)

    def ends_well(user: subprocess.Popen[str], name: str) -> bool:
        say(name, user.wait(150), (site.dir / f"{name}.err").read_text()[-300:])
        return user.returncode == 0

    site.start()
    site.take(8)
    away = () if CONTROL else ("store-0", "store-1")
    for node in away:
        site.kill(node)
    users = {"export": begin("export", "--follow", "-o", f"{site.dir}/export"), "tape": begin("transfer", "--follow", "--to", f"file://{site.dir}/tape")}
    time.sleep(20 * len(away))
    for node in away:
        site.start(node)
    faults = [f"the follower of {name} gave up" for name, user in users.items() if not ends_well(user, name)]
    site.must("scrub")
    rivals = {}
    for name in "a", "b":
        rivals[name] = begin("transfer", "--free", "--to", f"file://{site.dir}/{name}")
        if CONTROL:
            rivals.pop(name).wait()
    won = [name for name, user in rivals.items() if ends_well(user, name)]
    say(places := {b["freed"]["url"].split("/")[-2] for b in site.rows("blocks", "--run", 1) if b.get("freed")})
    return faults + [f"{won} report success, and the ledger names both places"] * (bool(won) and len(places) > 1)


run(main, "the followers waited, and no transfer claimed another's blocks")
