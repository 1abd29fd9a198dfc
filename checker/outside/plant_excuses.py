#!/usr/bin/env python3
"""Plants the error that each loosened rule is meant to catch: `plant_excuses.py NAME RECORD.gz`. It asks the judge before and after its tightening."""
import gzip
import json
import sys
from datetime import datetime
from typing import Any, Callable

import loose
import tight

Record = dict[str, Any]


def edit_history(r: Record, change: Callable[[Record], Record | None]) -> None:
    for a in (a for a in r["answers"] if a["command"] == "history"):
        rows = [x for i in a["lines"] if (x := change(json.loads(r["lines"][i])))]
        a["lines"] = list(range(len(r["lines"]), len(r["lines"]) + len(rows)))
        r["lines"] += map(json.dumps, rows)


def edit_rows(r: Record, commands: tuple[str, ...], change: Callable[[Record], Record]) -> None:
    for i in {i for a in r["answers"] if a["command"].removeprefix("tape-") in commands for i in a["lines"]}:
        r["lines"][i] = json.dumps(change(json.loads(r["lines"][i])))


def last_stop(j: loose.Judge) -> Record:
    return [h for h in j.history if h["action"] == "run stop" and len(h["detail"].split()) == 2][-1]


def cut_short(r: Record, j: loose.Judge) -> None:
    """A fill ends 5 s before its stop with no fault of a readout, and the product says that it was cut short."""
    stop = last_stop(j)
    for c in (c for c in r["commands"] if c["args"][:2] == ["run", "stop"] and c["t1"] > stop["t"]):
        c["t0"], c["t1"] = c["t0"] + 7, c["t1"] + 7
    r["faults"] = [f for f in r["faults"] if f["t1"] < stop["t"] - 3 or not any(n.startswith("readout") for n in f["nodes"])]
    final = next(a for a in r["answers"] if a["command"] == "history" and a["final"])
    final["lines"].append(len(r["lines"]))
    r["lines"].append(json.dumps(stop | {"seq": 10**6, "action": "run cut short", "detail": stop["detail"] + ": planted"}))


def late_stop(r: Record, j: loose.Judge) -> None:
    """A run ends 5 s after its stop, while only a follower of control restarts."""
    stop = last_stop(j)
    run = j.runs[int(stop["detail"].split()[1])]
    t = j.block_start(run["run"], run["blocks"]) - 5
    edit_history(r, lambda h: h | {"time": datetime.fromtimestamp(r["zero"] + t).astimezone().isoformat()} if h["seq"] == stop["seq"] else h)
    r["faults"].append({"kind": "kill", "nodes": ["control-4"], "t0": t - 2, "t1": t - 1})


def two_menus(r: Record, j: loose.Judge) -> None:
    """A block has one payload with and without the mark of a fallback, and does not say that it fell back."""
    for (run, block), row in j.blocks.items():
        own = [x for a in j.of("decisions") if a["final"] and a["run"] == run for x in a["lines"] if j.rows[x]["block"] == block and j.rows[x].get("stage") == 2]
        if len(own) > 1 and not row.get("fell_back") and (has := j.payloads((old := j.rows[own[-1]])["menu"], 2)):
            name = j.menu(old["menu"])["name"]
            marked = next(key for key, entries in j.sets.items() if entries == {c: (h, True) for c, (h, _) in has.items()})
            r["menus"]["planted"] = j.menu(old["menu"])
            version = ".".join(["planted", (old["menu"].split(".") + ["0"])[1], marked])
            edit_rows(r, ("decisions", "lookup", "events"), lambda x: x | {"menu": version} if x["run"] == run and x.get("stage", 2) == 2 and old["first"] <= x.get("first", x.get("id")) <= old["last"] else x)
            return print(f"block {run, block} under {name}", end=": ")
    raise LookupError("no place")


def half_failed_flag(r: Record, j: loose.Judge) -> None:
    """A flag fails only at a destination, and the site lacks it too."""
    last = [c for c in r["commands"] if c["args"][:2] == ["block", "flag"] and c["rc"] == 0][-1]
    r["commands"].append(last | {"args": [*last["args"][:5], "0-", "--why", "planted", "--bad", "0,1,2,3"], "t0": last["t1"], "rc": 1, "err": "the site has the flags, but"})


def unlogged_flag(r: Record, j: loose.Judge) -> None:
    """A run's first flag reaches a manifest, and has no line in the history."""
    first = next(c for c in j.given("block", "flag") if c["rc"] == 0 and "--bad" in c["args"] and "Nothing" not in c["err"])
    first["err"] += "The manifest in tape now has the flags."
    edit_history(r, lambda h: None if h["who"].startswith("operator") and h["detail"].endswith(first["args"][7]) else h)


def stuck_near_deaths(r: Record, j: loose.Judge) -> None:
    """Stuck boards pass as sound, while one farm node restarts again and again."""
    edit_rows(r, ("lumi", "blocks"), lambda x: x | {"bad_boards": [b for b in x.get("bad_boards", ()) if b < 4]})
    r["answers"] = [a for a in r["answers"] if a["command"] != "good-needs"]
    r["faults"] += [{"kind": "kill", "nodes": ["farm-0"], "t0": t, "t1": t + 0.5} for t in range(0, 200, 2)]


def no_histograms(r: Record, j: loose.Judge) -> None:
    """No run has any histograms, at any time."""
    for a in (a for a in r["answers"] if a["command"] == "histograms"):
        a |= {"rc": 1, "err": "the run has no histograms", "lines": []}


def flip_beside_a_move(r: Record, j: loose.Judge) -> None:
    """The menus come in the opposite order to the switches, on a site that also moved a backlog."""
    switches = [c for c in r["commands"] if c["args"][:2] == ["menu", "switch"]]
    for c, name in zip(switches, [c["args"][2] for c in switches][::-1]):
        c["args"][2] = name


def unlogged_move(r: Record, j: loose.Judge) -> None:
    edit_history(r, lambda h: None if h["action"] == "stage2 move" else h)


def unlogged_switch(r: Record, j: loose.Judge) -> None:
    seq = [h["seq"] for h in j.history if h["action"] == "menu switch" and h["who"].startswith("operator")][1]
    edit_history(r, lambda h: None if h["seq"] == seq else h)


def taken_in_no_run(r: Record, j: loose.Judge) -> None:
    """A readout that has no further fault takes IDs past the fill's end, and forgets them."""
    log = next(iter(r["feeds"].values()))
    at = max(i for i, x in enumerate(log) if x[1] == "status")
    log.insert(at, [*log[at][:5], log[at][5] + 500, *log[at][6:]])


def mask_in_the_past(r: Record, j: loose.Judge) -> None:
    """A change of mask in the middle of a run begins a second before it was given."""
    next(m for run in r["runs"] for m in run.get("masks", ())[1:] if m.get("given_ns") and run["ids"]["first"] < m["from_id"] < run["ids"]["end"])["given_ns"] += 4 * 10**9


RULES = {cut_short: "runs", late_stop: "runs", two_menus: "payloads", half_failed_flag: "flags", unlogged_flag: "history", stuck_near_deaths: "flags",
         no_histograms: "reads", flip_beside_a_move: "flips", unlogged_move: "history", unlogged_switch: "history", taken_in_no_run: "one-decision", mask_in_the_past: "masks"}

if __name__ == "__main__":
    record = json.loads(gzip.open(sys.argv[2]).read())
    if plant := next((p for p in RULES if p.__name__ == sys.argv[1]), None):
        plant(record, loose.Judge(record).run())
        verdicts = [m.Judge(json.loads(json.dumps(record))).run().broken for m in (loose, tight)]
        print(*sys.argv[1:], *(f"caught: {b[RULES[plant]][0][:160]};" if RULES[plant] in b else "MISSED;" for b in verdicts))
    else:
        print(*sys.argv[1:], {rule: texts[0][:300] for rule, texts in tight.Judge(record).run().broken.items()})
