"""Accounts for every event of a fill from its destination alone, once the site has stopped."""
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq

BEFORE_MASK_S = 2  # the only time in which events may be incomplete
AFTER_COMMAND_S = 0.3  # by then every builder has heard of a mask, and excuses its boards
Record = dict[str, Any]


def listing(kestrel: str, tape: Path, *words: str) -> Iterator[Record]:
    command = [kestrel, *words, "--run", "1", "--from", tape.as_uri(), "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        yield from map(json.loads, process.stdout or [])
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)


def rows(folder: Path, *columns: str) -> list[Record]:
    return [row for file in (folder / "run-1").glob("*.parquet") for row in pq.read_table(file, columns=list(columns)).to_pylist()]


def check_destination(kestrel: str, tape: Path, report: Record, beam_spots: list[float]) -> list[str]:
    """Returns what is wrong. beam_spots has the value that the calibration job gave for each block."""
    try:
        return list(problems(kestrel, tape, report, beam_spots))
    except subprocess.CalledProcessError as failure:
        return [f"the destination cannot be read: {failure}"]


def problems(kestrel: str, tape: Path, report: Record, beam_spots: list[float]) -> Iterator[str]:
    blocks = {b["block"]: b for b in listing(kestrel, tape, "blocks")}

    def seconds(block: int, event: int) -> float:
        return block + (event - blocks[block]["first"]) / blocks[block]["events"]

    saved: list[int] = []
    summarised: list[int] = []
    quarantined: list[int] = []  # whole or as a summary, which is then in no stream's rows or counts
    incomplete: list[tuple[float, float, int]] = []  # each range's first and last times, and its events
    masks: list[float] = []  # the time of each first event that was judged under a mask
    following = out_of_line = undecided = 0
    masked = False
    for d in listing(kestrel, tape, "decisions", "--all"):
        ids = range(d["first"], d["last"] + 1)
        out_of_line += ids.start != following
        following = ids.stop
        if d["decision"] == "saved":
            saved += ids
        elif d["decision"] != "rejected":
            undecided += len(ids)
        elif d["reason"] == "incomplete":
            incomplete.append((seconds(d["block"], d["first"]), seconds(d["block"], d["last"]), len(ids)))
        if d.get("masked_boards") and not masked:
            masks.append(seconds(d["block"], d["first"]))
        masked = bool(d.get("masked_boards"))
        if d.get("quarantined"):
            quarantined += ids
        elif d.get("summaries"):
            summarised += ids
    if out_of_line or following != report["events"]:
        yield f"the decisions have {out_of_line} gaps or overlaps, and end at ID {following} of {report['events']}"
    if undecided:
        yield f"{undecided} events have no decision at the destination"
    if stray := sum(n for began, ended, n in incomplete if not any(mask - BEFORE_MASK_S <= began and ended < mask for mask in masks)):
        yield f"{stray} events are incomplete outside the {BEFORE_MASK_S} s before a mask"
    commands = [change["time_s"] for change in report["auto_masks"] if change["masked"]]
    if late := sum(n for _, ended, n in incomplete if not any(at - BEFORE_MASK_S <= ended <= at + AFTER_COMMAND_S for at in commands)):
        yield f"{late} events are incomplete over {AFTER_COMMAND_S} s after a mask's command"
    if (len(saved), len(summarised)) != (report["saved"], report["summaries"]) or len(summarised) != report["stage1_passed"]:
        yield f"the decisions have {len(saved)} saved events and {len(summarised)} summaries, and the site counted otherwise"

    summaries = rows(tape / "parquet-scouting", "event", "block", "centre_beam_z")
    in_quarantine = [event["id"] for kind in ([], ["--summaries"]) for event in listing(kestrel, tape, "events", "--quarantine", *kind)]
    for where, found, expected in (
        ("the archives", [event["id"] for event in listing(kestrel, tape, "events")], saved),
        ("the quarantine's lists", in_quarantine, quarantined),
        ("the tables of saved events", [row["event"] for row in rows(tape / "parquet", "event")], saved),
        ("the tables of summaries", [row["event"] for row in summaries], summarised),
    ):
        if sorted(found) != expected:
            yield f"{where} lack {len(set(expected) - set(found))} of {len(expected)} events, and have {len(found)} rows"
    if stale := sum(row["centre_beam_z"] != beam_spots[row["block"] : row["block"] + 1] for row in summaries):
        yield f"{stale} summaries were not made with their block's beam spot"
    print(f"The reader found {following:,} IDs, {len(saved):,} saved events and {len(summaries):,} summaries.")
