"""The judge of ../record, brought up to date: fills of several runs, late runs, masks that cover waiting events, and `began_id`.

Feeders know only fills, so the record is first rewritten to name every event and block by its fill. The rules about runs use the original."""
from __future__ import annotations

import json
import math
from collections import Counter, defaultdict
from typing import Any

import watcher  # noqa: F401  (finds ../record)

import judge
import model
import strict
from cluster import Json

RULES = judge.RULES
RULES["fills"] = ("P77,Q1,Q3", "the runs of a fill tile its blocks and IDs, each event is in the run of its time, and a late run has a cause")
RULES["masks"] = ("P85,P86,Q2,Q4", "a mask holds from exactly its recorded ID, which is not in the past; earlier only for a readout that was away")
strict.UNSURE = ("the outcome is unknown",)  # type: ignore[assignment]


def by_fill(record: Json) -> Json:
    runs = {r["run"]: r for r in record["runs"]}
    fill = defaultdict(int, {n: r["fill"] for n, r in runs.items()})
    shift = defaultdict(int, {n: r["offset_ns"] // record["block_ns"] for n, r in runs.items()})

    def moved(row: Json) -> Json:
        return row | {"run": fill[row["run"]], "block": row["block"] + shift[row["run"]]} if "run" in row and "block" in row else row

    def answer(a: Json) -> Json:
        if a["run"] not in runs:
            return a
        first, last = a["blocks"] or (0, -1)
        span = [first + shift[a["run"]], (last if last >= 0 else runs[a["run"]]["blocks"] - 1) + shift[a["run"]]]
        return a | {"run": fill[a["run"]], "own": a["run"], "blocks": a["blocks"] if a["command"] == "lookup" else span}

    def add(a: Any, b: Any) -> Any:
        return {k: add(a[k], b[k]) if k in a and k in b else a.get(k, b.get(k)) for k in a | b} if isinstance(a, dict) else a + b

    fills: dict[int, Json] = {}
    for r in runs.values():
        if f := fills.get(r["fill"]):
            f |= {"blocks": shift[r["run"]] + r["blocks"] if r["blocks"] else f["blocks"], "drained": f["drained"] and r["drained"], "totals": add(f["totals"], r["totals"]),
                  "ids": {"first": f["ids"]["first"], "end": max(f["ids"]["end"], r["ids"]["end"])}, "masks": f.get("masks", []) + r.get("masks", [])}
        else:
            fills[r["fill"]] = dict(r)
    return record | {
        "runs": list(fills.values()), "lines": [json.dumps(moved(json.loads(x))) for x in record["lines"]], "answers": [answer(a) for a in record["answers"]],
        "sightings": [[fill[run], *rest] for run, *rest in record["sightings"]], "freed": [[fill[run], b + shift[run], *rest] for run, b, *rest in record["freed"]],
        "files": [f | {"header": moved(f["header"])} for f in record["files"]],
        "commands": [c | {"args": [*c["args"][:at], str(fill[int(c["args"][at])]), *c["args"][at + 1:]], "own": int(c["args"][at])}
                     if (at := "--run" in c["args"] and c["args"].index("--run") + 1) else c for c in record["commands"]]}


class Judge(strict.Strict):
    def __init__(self, record: Json) -> None:
        super().__init__(by_fill(record))
        self.raw, self.runs = record, {r["run"]: r for r in record["runs"]}

    def shift(self, run: int) -> int:
        return int(self.runs[run]["offset_ns"] // self.r["block_ns"])

    def own(self, run: int) -> dict[judge.Event, Json]:
        r = self.runs[run]
        return {e: self.final[e] for n in range(r["ids"]["first"], r["ids"]["end"]) if (e := (r["fill"], n)) in self.final}

    def listings(self) -> None:
        fills, self.r["runs"] = self.r["runs"], self.raw["runs"]
        super().listings()
        self.r["runs"] = fills

    def windows(self, run: int) -> list[tuple[int, float, str, str]]:
        return [w for w in super().windows(run) if w[3] != "waiting when masked"]

    def orders(self) -> None:
        self.masks()
        self.menus()

    def masks(self) -> None:
        commands = self.given("board")
        for c in commands:
            if c["rc"] == 0 and (told := json.loads(c["out"])).get("run") and "Nothing to do" not in c["err"]:
                mine = [m for r in self.runs.values() if r["fill"] == self.runs[told["run"]]["fill"] for m in r.get("masks", [])]
                if not any((m["boards"] or []) == (told["masked"] or []) and m["from_id"] == told["from_id"] for m in mine) and (self.runs[told["run"]]["fill"], told["from_id"]) in self.final and not any(
                        x is not c and x["t0"] < self.born(self.runs[told["run"]]["fill"], told["from_id"]) + 5 and c["t0"] < x["t1"] for x in commands):
                    self.fail("masks", f"the operator was told {told} at {c['t1']}, which is not in the fill's record: {mine}")
        for run, r in self.runs.items():
            schedule = [(max(m["from_id"], m.get("began_id", 0)), set(m["boards"] or ())) for m in r.get("masks", [])]
            for (fill, n), d in self.own(run).items():
                if d["decision"] not in ("saved", "rejected"):
                    continue
                born, masked = self.born(fill, n), set(d.get("masked_boards", ()))
                due = next((boards for at, boards in reversed(schedule) if at <= n), set())
                self.stats["events with a mask"] += bool(masked)
                away = {b for name, boards in self.boards.items() for b in boards if masked != due and
                        any(name in f["nodes"] for f in self.during(born - judge.HEAL_S, min(self.left(fill, n), self.decided[fill, n][0])))}
                if masked > due and masked - due <= away:
                    self.stats["waiting events that a mask covered"] += 1
                elif masked != due:
                    self.fail("masks", f"event {fill, n} of run {run}, born at {born:.2f}, has the mask {sorted(masked)}, where the run records {r.get('masks')}")
                    continue
                for board in (7, 8):  # against the commands themselves, whatever the run records
                    about = [c for c in commands if board in self.named(c)]
                    before = [c for c in about if c["t0"] < born + 0.01]
                    last = max((c for c in before if c["rc"] == 0 and c["t1"] + 4 < born), key=lambda c: c["t0"], default=None)
                    verbs = {c["args"][1] for c in before if not last or c["t1"] + 40 * (c["rc"] != 0) >= last["t0"]} | ({"unmask"} if not last else set())
                    if ("mask" if board in due else "unmask") not in verbs and not self.faulted(born - 20, born, "readout", "control", "store", "farm") or board in due and not any(
                            c["args"][1] == "mask" for c in before):
                        self.fail("masks", f"event {fill, n}, born at {born:.2f}, has the mask {sorted(masked)}, after {[(c['args'], c['t1']) for c in before[-2:]]}")
            for m in r.get("masks", []):
                if m.get("given_ns") and (r["fill"], begins := max(m["from_id"], m.get("began_id", 0))) in self.final:
                    if self.beam.time_of(r["fill"], begins) < m["given_ns"] - 2 * model.TICK:
                        self.fail("masks", f"run {run} has a mask that begins {(m['given_ns'] - self.beam.time_of(r['fill'], begins)) / 1e9:.2f} s before it was given: {m}")

    def named(self, command: Json) -> set[int]:
        what = command["args"][2]
        return self.boards[what] if what in self.boards else set(range(int(what.split("-")[0]), int(what.split("-")[-1]) + 1))

    def menus(self) -> None:
        switches = [{"t0": -1, "t1": -1, "rc": 0, "args": ["", "", "A"]}, *self.given("menu", "switch")]
        late = [self.at(h["time"]) for h in self.r["history"] if h["seq"] and "late" in h["action"] + h["detail"] and "menu" in h["action"] + h["detail"]]
        for run in self.runs:
            moves, seen = [c for c in self.given("stage2", "move") if c["own"] == run], set()
            for event, d in self.own(run).items():
                if d["decision"] not in ("saved", "rejected") or not (name := self.r["menus"].get(d["menu"])):
                    continue
                born, told = self.born(*event), self.decided[event][0]
                for c in (c for c in moves if c["rc"] == 0 and c["t1"] < born and d.get("stage") == 2):
                    if not any(x["t1"] > c["t0"] and x is not c and x["t0"] < told for x in moves + self.given("menu")):
                        self.stats["stage-two decisions after a move"] += 1
                        if d["menu"] in ((said := json.loads(c["out"]))["from"] or []) and d["menu"] != said["to"]:
                            self.fail("moved", f"event {event}, born at {born:.2f}, was decided under {name}, though {said} was confirmed at {c['t1']}")
                if any(c["args"][2][0] == name and c["t0"] < told for c in moves) or (d["block"], name) in seen:
                    continue
                seen.add((d["block"], name))
                start = self.starts[event[0]] + d["block"] * self.r["block_ns"] / 1e9
                if not (mine := [c for c in switches if c["args"][2][0] == name and c["t0"] < start + 0.02]):
                    self.fail("one-menu", f"block {event[0], d['block']} began at {start:.2f}, and has menu {name} before that was given")
                elif later := [c for c in switches if c["rc"] == 0 and c["t0"] > max(x["t1"] + 20 * (x["rc"] < 0) for x in mine) and c["t1"] + judge.NOTICE_S < start]:
                    self.stats["blocks with a menu that was overdue"] += 1
                    if not any(t > later[0]["t0"] for t in late):
                        self.fail("one-menu", f"block {event[0], d['block']} began at {start:.2f} and has menu {name}, though {later[0]['args']} was confirmed at {later[0]['t1']}; "
                                              "the history says nothing of a late menu")

    def transfers(self) -> None:
        manifests, self.r["manifests"] = self.r["manifests"], {}
        super().transfers()
        for name, manifest in manifests.items() if not self.r["stuck"] else ():
            r, entries = self.runs[int(name)], {e["block"]: e for e in manifest["blocks"]}
            for n in range(r["blocks"]):
                b, e = self.blocks[key := (r["fill"], n + self.shift(r["run"]))], entries.get(n, {})
                if [e.get(k) for k in ("first", "end", "state", "saved", "sha256")] != [b["first"], b["last"] + 1, b["state"], b["saved"], e.get("found")] or not manifest["complete"]:
                    self.fail("transfer", f"block {key} has {e} in the last manifest")
                elif b["state"] == "complete" and b["events"] and key not in self.freed:
                    self.fail("transfer", f"block {key} was not freed by a transfer that succeeded")

    def replays(self) -> None:
        exported = sum(len(f["events"]) for f in self.r["files"] if f["folder"] == "follow")
        for a in self.answers:
            if a["command"].startswith("replay") and a["lines"] and not (self.beyond and a["command"] == "replay-files"):
                tally = self.rows[a["lines"][0]]
                self.stats["events replayed"] += tally["events"]
                if tally["differing"] or a["final"] and tally["events"] != (self.runs[a["own"]]["totals"]["saved"] if a["run"] else exported):
                    self.fail("one-menu", f"{a['command']} of run {a.get('own')} gives {tally}")

    def lumi(self) -> None:
        answers, self.answers = self.answers, [a for a in self.answers if a["command"] != "good"]
        super().lumi()
        self.answers = answers
        for a in (a for a in answers if a["command"] == "good" and a["lines"]):
            r = self.runs[a["own"]]
            listed = {n for first, last in self.rows[a["lines"][0]].get(str(r["run"]), []) for n in range(first, last + 1)}
            due = {n for n in range(r["blocks"]) if not r.get("late") and (b := self.blocks.get((r["fill"], n + self.shift(r["run"])))) and b["state"] == "complete"
                   and not b["incomplete"] and not any(x.get("masked_boards") for x in [b, *b.get("shares", [])])}
            if listed != due:
                self.fail("lumi", f"the good list of run {r['run']} differs in blocks {sorted(listed ^ due)[:5]}")

    def run_ends(self) -> None:
        ends: dict[int, Json] = {}
        for run, r in self.runs.items():
            last, ends[r["fill"]] = ends.get(r["fill"]), r
            self.stats["late runs"] += bool(r.get("late"))
            if last and r["blocks"] and last["blocks"] and (self.shift(last["run"]) + last["blocks"], last["ids"]["end"]) != (self.shift(run), r["ids"]["first"]):
                self.fail("fills", f"run {run} begins at block {self.shift(run)} and {r['ids']}, after run {last['run']} with {last['blocks']} blocks from {self.shift(last['run'])} and {last['ids']}")
            if r.get("late") and not any(f["kind"] in ("absent", "masked") for f in self.r["faults"]):
                self.fail("fills", f"run {run} is a late run of fill {r['fill']}, and no readout was masked or absent")
            mine = Counter(d["decision"] for d in self.own(run).values())
            if r["drained"] and any(mine[k] != r["totals"][k] for k in ("saved", "rejected", "dead_time")):
                self.fail("loud", f"run {run} totals {r['totals']}, but its decisions give {mine}")
        for c in self.given("run", "next"):
            if c["rc"] == 0 and self.at((told := json.loads(c["out"]))["start"]) < c["t0"]:
                self.fail("fills", f"`run next` at {c['t0']} began run {told['run']} in the past, at {self.at(told['start']):.2f}")
        for f in (f for f in self.r["runs"] if f["drained"] and f["run"] in self.starts):
            asked = min((self.at(h["time"]) for h in self.r["history"] if h["action"] == "run stop" and self.runs[int(h["detail"].split()[1].rstrip(","))]["fill"] == f["run"]), default=math.inf)
            if (by_feeders := self.r.get("feeder_ends", {}).get(str(f["run"]))) is not None:
                if asked == math.inf and f["ids"]["end"] != self.beam.id_at(f["run"], by_feeders):
                    self.fail("run-ends", f"the feeders ended fill {f['run']} at {self.beam.id_at(f['run'], by_feeders)}, and it has {f['ids']}")
            elif asked == math.inf:
                self.fail("run-ends", f"fill {f['run']} ended with no stop in the history")
            elif (ns := int((asked - 0.05 - self.starts[f["run"]]) * 1e9)) > 0 and (lost := self.beam.id_at(f["run"], ns - ns % model.TICK) - max(f["ids"]["end"], self.beam.first(f["run"]))) > 0:
                self.fail("run-ends", f"fill {f['run']} was stopped at {asked:.2f}, and {lost} events from before that are in no run")

    def history(self) -> None:
        said = [c for c in self.given("run", "start") + self.given("run", "next") if c["rc"] == 0]
        for run, times in Counter(json.loads(c["out"])["run"] for c in said if "Nothing to do" not in c["err"]).items():
            if times > 1:
                self.fail("commands", f"{times} commands were each told that they began run {run}")
        spent: list[Json] = []
        for h in (h for h in self.r["history"] if h["action"] == "run stop" and "for the next" not in h["detail"]):
            t = self.at(h["time"])
            if able := [c for c in self.given("run", "stop") if c["t0"] <= t <= c["t1"] + 5 * (c["rc"] != 0) + 0.01 and c not in spent]:
                spent.append(min(able, key=lambda c: c["t1"]))
            else:
                self.fail("commands", f"the stop of {h['detail']} at {t:.2f} has no command that had not already stopped another run")
        for c in (c for c in self.given("run", "stop") if c["rc"] == 0 and "fill" in json.loads(c["out"])):
            if (told := json.loads(c["out"]))["ids"] != self.runs[told["run"]]["ids"]:
                self.fail("run-list", f"`run stop` said at {c['t1']} that run {told['run']} had ended with {told['ids']}, and it has {self.runs[told['run']]['ids']}")
        super().history()

    def as_it_was(self) -> None:
        if s := self.r.get("status"):
            s["alarms"] = [a for a in s.get("alarms") or [] if a["name"] not in ("node_restarting", "boards_masked", "late_run", "line_hot")]
        super().as_it_was()
