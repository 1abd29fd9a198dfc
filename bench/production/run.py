#!/usr/bin/env python3
"""Takes a production fill on this machine, and checks its data from outside. docs/performance.md explains it.

It needs kestrel, a C++20 compiler and pyarrow. It exits with status 0 only if everything held.
"""
import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from threading import Event
from typing import Any

import pyarrow.compute as pc
import pyarrow.parquet as pq
from reader import check_destination

HERE = Path(__file__).resolve().parent
EVENT_BYTES, PARKED, SAVED, STORES = 120_000, 1 / 30, 0.01, 6
STRETCH = 15  # blocks that share a payload
MOST_BEHIND_S = 30  # for stage two and for the movers


@dataclass
class Site:
    """The running fill, as its calibration job and its monitor see it."""

    kestrel: str
    folder: Path
    over: Event = field(default_factory=Event)
    status: list[dict[str, Any]] = field(default_factory=list)  # one for each second
    beam_spots: list[float] = field(default_factory=list)  # one for each stretch

    def ask(self, *words: object) -> str | None:
        """Returns a command's output, or None if it failed, as it may during a fault."""
        with open(self.folder / "commands.log", "a") as log:
            command = [self.kestrel, "--dir", "data", *map(str, words)]
            done = subprocess.run(command, cwd=self.folder, stdout=subprocess.PIPE, stderr=log, text=True, check=False)
        return None if done.returncode else done.stdout

    def monitor(self) -> None:
        with open(self.folder / "status.jsonl", "w") as log:
            while not self.over.wait(1):
                if (text := self.ask("status", "--json")) and (status := json.loads(text)).get("run"):
                    self.status.append({key: status[key] for key in ("run", "transfer")})
                    log.write(text)

    def calibrate(self, blocks: int) -> None:
        """Measures the beam spot on each stretch's first parked muons, and so lets stage two judge that stretch."""
        while (first := len(self.beam_spots) * STRETCH) < blocks and not self.over.wait(0.5):
            if not self.status or self.status[-1]["run"]["blocks"] <= first + 1:
                continue
            run, sample = ("--run", 1, "--block", f"{first}-{first + STRETCH - 1}"), self.folder / "sample"
            shutil.rmtree(sample, ignore_errors=True)
            self.ask("export", *run, "--parked", 200, "--line", "dimuon", "--format", "parquet", "--columns", "muons_z0", "--out", sample)
            if not (files := list(sample.glob("*.parquet"))) or (z := pc.mean(pc.list_flatten(pq.read_table(files)["muons_z0"])).as_py()) is None:
                continue
            (sample / "payload").write_text(repr(z))
            while self.ask("conditions", "put", "beam_spot", sample / "payload", *run) is None and not self.over.wait(0.5):
                pass
            self.beam_spots.append(z)


def require_room(needs: dict[Path, float]) -> None:
    for folder in needs:
        need = sum(size for other, size in needs.items() if other.stat().st_dev == folder.stat().st_dev)
        if need > (free := shutil.disk_usage(folder).free):
            sys.exit(f"The disk of {folder} has {free / 1e9:.0f} GB free, and the fill needs {need / 1e9:.0f} GB. See --stores and --to.")


def prepare(folder: Path, tape: Path, args: argparse.Namespace, buffer_bytes: int) -> list[str]:
    """Builds two releases, writes their menus and the scenario, and returns the arguments of `kestrel fill`."""
    words = ["scenario.yaml", "--dir", "data", "--report", "report.json"]
    for name, sectors in ("old", 40), ("new", 80):
        (folder / name / "conditions").mkdir(parents=True)
        (folder / name / "conditions/beam_spot").write_text("5000")
        flags = ["-std=c++20", "-O2", "-ffp-contract=off", f"-DSECTORS={sectors}", f"-I{HERE}/../../include"]
        subprocess.run(["c++", *flags, "-o", str(folder / name / "trigger"), str(HERE / "trigger.cpp")], check=True)
        (folder / f"{name}.yaml").write_text((HERE / "menu.yaml").read_text().replace("RELEASE", name))
        words += ["--release", f"{name}={name}", "--menu", f"{name}.yaml"]
    tables = {"url": tape.as_uri(), "format": "parquet"}
    keys = {
        "seed": args.seed,
        "rate": args.rate,
        "beam": [{"for": "3s", "rate": 0.1, "to": 1}, {"for": f"{60 * args.minutes - 3}s", "rate": 1}],
        "buffer_bytes": buffer_bytes,
        "transfer": {"to": [tape.as_uri(), tables, tables | {"streams": ["scouting"]}], "free": True},
        "expect": {"incomplete": 2 * args.rate * args.minutes, "max_drain": f"{MOST_BEHIND_S}s"},
    }
    added = "".join(f"{key}: {json.dumps(value)}\n" for key, value in keys.items())
    (folder / "scenario.yaml").write_text((HERE / "scenario.yaml").read_text() + added)
    return words


def judge(site: Site, tape: Path, minutes: int) -> list[str]:
    """Prints the fill's figures, and returns what went wrong."""
    if not (site.folder / "report.json").exists():
        return ["the fill was not taken"]
    r = json.loads((site.folder / "report.json").read_text())
    open_blocks = max(s["run"]["blocks"] - s["run"]["complete"] - s["run"]["damaged"] for s in site.status)
    behind = max(d["behind_s"] for s in site.status for d in s["transfer"]["destinations"])
    releases = len({menu.split(".")[0] for menu in r["menus"]})
    masks = [sum(bool(change[way]) for change in r["auto_masks"]) for way in ("masked", "unmasked")]
    checks = {
        f"stage two was {open_blocks} blocks behind": open_blocks <= MOST_BEHIND_S,
        f"the movers were {behind:.0f} s behind": behind <= MOST_BEHIND_S,
        f"{r['saved']} events were saved, which is not about 1%": 0.8 <= r["saved"] / r["events"] / SAVED <= 1.2,
        "the release never changed": releases == 2,
        f"the board was masked {masks[0]} times, and put back {masks[1]} times": masks == [minutes, minutes],
        f"processes died by themselves: {r['deaths']}": not r["deaths"],
    }
    problems = r["violations"] + [problem for problem, held in checks.items() if not held]
    problems += check_destination(site.kestrel, tape, r, [z for z in site.beam_spots for _ in range(STRETCH)])
    cores = ", ".join(f"{role} {seconds / r['beam_s']:.1f}" for role, seconds in r["beam_cpu_s"].items())
    print(
        f"Seed {r['seed']}, {r['rate']:,.0f} events/s for {r['beam_s']:.0f} s, {len(r['faults'])} faults, {len(site.beam_spots)} payloads.\n"
        f"{r['events']:,} events: {r['saved']:,} saved, {r['summaries']:,} summaries, {r['incomplete']:,} incomplete, "
        f"{r['dead_time_events']:,} dead time, {sum(r['prescaled'].values()):,} prescaled, {r['partly_built']:,} partly built.\n"
        f"Residence: median {r['residence_ms']['p50']:.0f} ms, worst {r['residence_ms']['max']:.0f} ms. Cores: {cores}.\n"
        f"At most {open_blocks} blocks were open, and the movers {behind:.0f} s behind. The drain took {r['drain_s']:.1f} s."
    )
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--kestrel", default="kestrel", help="the program")
    parser.add_argument("--rate", type=int, default=95_000, help="events a second")
    parser.add_argument("--minutes", type=int, default=3, help="of beam")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="new each time")
    parser.add_argument("--stores", type=Path, default=tempfile.gettempdir(), help="where the nodes' files go; they are kept if the fill fails")
    parser.add_argument("--to", type=Path, default=tempfile.gettempdir(), help="where the destination goes, which must be on a disk")
    args = parser.parse_args()
    kestrel = shutil.which(args.kestrel) or sys.exit(f"There is no program {args.kestrel}. See --kestrel.")

    # The stores hold two copies of the parked events, and three of the saved ones, for as long as each may wait.
    beam_bytes = args.rate * EVENT_BYTES
    parked, saved = (beam_bytes * MOST_BEHIND_S * share for share in (2 * PARKED, 3 * SAVED))
    folder, tape = (Path(tempfile.mkdtemp(prefix=name, dir=place)).resolve() for name, place in (("fill-", args.stores), ("tape-", args.to)))
    try:
        require_room({folder: parked + saved, tape: 1.2 * SAVED * beam_bytes * 60 * args.minutes})
    except SystemExit:
        folder.rmdir()
        tape.rmdir()
        raise

    site = Site(str(Path(kestrel).resolve()), folder)
    words = prepare(folder, tape, args, buffer_bytes=max(1 << 30, int(parked / (STORES * 2 / 3) / 0.6)))  # prescales begin at 60%
    with ThreadPoolExecutor() as pool:
        jobs = pool.submit(site.monitor), pool.submit(site.calibrate, 60 * args.minutes)
        try:
            subprocess.run([site.kestrel, "fill", *words], cwd=folder, check=False)
        finally:
            site.over.set()
        problems = judge(site, tape, args.minutes)
    for job in jobs:
        job.result()
    if problems:
        sys.exit("\n  ".join([f"FAILED. The files are in {folder} and {tape}.", *problems]))
    shutil.rmtree(folder)
    shutil.rmtree(tape)
    print("PASSED.")


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    main()
