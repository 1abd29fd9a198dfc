"""A site that has had an eventful life is upgraded, and must then give the same answers, drain its backlog, transfer its runs and recover.

usage: PROGRAM [plain|late|wiped|undrained], with OLD naming the earlier programs, oldest first and divided by colons.
With `late` one store misses the upgrade's first start, with `wiped` a store and a control node return empty, and with `undrained` the run is never stopped."""

from __future__ import annotations

import os
import sys
import time
from typing import Any

from tools import Site, main, until

MODE = sys.argv[2] if len(sys.argv) > 2 else "plain"
SCENARIO = "{rate: 500, detector: {boards: 48, event_bytes: 12000}, menu: {stage1_pass: 0.1, saved: 0.05}, busy: {fraction: 0}, bad: {corrupt: 0.01, missing: 0.01, poison: 0.001}}"


def live(lab: Site, third: bool, first: bool) -> None:
    """Takes runs with many blocks, two menus and a lost readout, and leaves a backlog."""
    lab.show("stage2", "resume")
    lab.take(3, "--block", "100ms")
    menu = lab.dir / "menu.yaml"
    menu.write_text(lab.must("menu", "show").replace("> 100", "> 90").replace("> 60", "> 61"))
    lab.must("run", "start")
    time.sleep(2)
    lab.show("menu", "switch", str(menu), lines=2)
    if third:
        lab.show("board", "mask", "7")
        time.sleep(1)
        lab.show("run", "next")
    lab.kill("readout-1")
    time.sleep(3)
    lab.start("readout-1")
    time.sleep(2)
    lab.must("run", "stop")
    lab.drained()
    if third:
        lab.show("site", "user", "ada", "-o", str(lab.dir / "ada"))
        lab.show("site", "revoke", "ada")
        lab.start_s3()
        lab.show("transfer", "--run", "1", "--free", "--to", lab.bucket("old"), lines=1)
        lab.show("transfer", "--run", "3", "--to", f"file://{lab.dir}/copy", lines=1)
    if first:
        lab.kill("store-3")
        until(lambda: lab.must("node", "absent", "store-3", "--lose-data"), 20)
    lab.must("stage2", "hold")
    lab.must("run", "start")
    time.sleep(2)
    if third:
        lab.show("menu", "off", "d0", lines=2)
        time.sleep(1.5)
        lab.show("run", "next")
        time.sleep(2)
        menu.write_text(lab.must("menu", "show").replace("> 90", "> 80"))
        lab.show("stage2", "move", str(menu), lines=3)
    else:
        menu.write_text(menu.read_text().replace("> 90", "> 80"))
        lab.show("menu", "switch", str(menu), lines=2)
    time.sleep(2)
    if MODE != "undrained":
        lab.must("run", "stop")
        time.sleep(3)


def case() -> str:
    programs = [os.path.abspath(p) for p in os.environ["OLD"].split(":")]
    with Site(controls=3, racks=(0, 1, 2, 0), program=programs[0]) as lab:
        lab.scenario = SCENARIO
        before: dict[int, dict[str, Any]] = {}
        audits: dict[int, int] = {}
        nodes, third = lab.names(), False
        for program in programs:
            lab.program = program
            lab.init()
            lab.start(*nodes)
            until(lambda: lab.status(), 30)
            third = lab.cli("recover", "--help").returncode == 0
            live(lab, third, program == programs[0])
            runs = lab.rows("run", "list")
            lab.show("run", "list")
            before = {n: lab.contents(n) for n, run in enumerate(runs, 1) if run["drained"]}
            audits = {n: lab.cli("audit", "--run", str(n), "--readout-lost").returncode for n in before}
            nodes = list(lab.procs)
            lab.stop()
        lab.say(f"audits before: {audits}")
        lab.program = os.path.abspath(sys.argv[1])
        if MODE == "wiped":
            lab.wipe("store-1", "control-0")
        lab.start(*(n for n in nodes if MODE != "late" or n != "store-1"))
        until(lambda: lab.rows("run", "list"), 30)
        lab.show("status", lines=40)
        if MODE == "late":
            time.sleep(8)
            lab.start("store-1")
        if MODE == "undrained":
            lab.show("run", "stop")
        lab.show("scrub")
        lab.show("stage2", "resume")
        if not lab.drained(60):
            lab.show("status", lines=50)
            return "the backlog does not drain"
        lab.show("run", "list")
        before |= {n: lab.contents(n) for n in range(1, len(runs) + 1) if n not in before}
        wrong: list[str] = []

        def check(when: str) -> None:
            found = [f"{when}: scrub"] if lab.show("scrub").returncode else []
            for n in before:
                found += [f"{when}: {d}" for d in lab.differences(n, before[n])]
                for command in (("audit", "--readout-lost"), ("replay",), ("lumi",), ("export", "--out", str(lab.dir / when))):
                    if (done := lab.cli(*command, "--run", str(n))).returncode and not (command[0] == "audit" and audits.get(n)):
                        found.append(f"{when}: {command[0]} of run {n}: {(done.stdout + done.stderr)[-500:]}")
            if third and os.system(f"{lab.program} status --dir {lab.dir}/ada >/dev/null 2>&1") == 0:
                found.append(f"{when}: a revoked user is back")
            lab.say(f"{when}: alarms {lab.alarms()}\n" + "\n".join(found))
            wrong.extend(found)

        check("upgraded")
        for n in before:
            to = f"file://{lab.dir}/copy"
            if (done := lab.cli("transfer", "--run", str(n), "--free", "--to", to)).returncode:
                wrong.append(f"transfer of run {n}: {done.stderr[-300:]}")
            wrong += lab.differences(n, before[n], to)
        lab.take(2)
        lab.kill("store-2", *lab.names("control"))
        lab.wipe("store-2", *lab.names("control"))
        lab.start("store-2", *lab.names("control"))
        lab.show("recover")
        check("recovered")
        lab.take(2)
        lab.show("run", "list")
        return "\n".join(wrong)


main(case, "the upgraded site gives the same answers")
