#!/usr/bin/env python3
"""Runs one machine's part of a fill, and keeps enough of a trace to explain a failure afterwards.

record.py --nodes /var/lib/kestrel --into traces/f0 -- kestrel fill s.yaml --site site.yaml --host f0

The trace has each second's processor time and TCP counts, and the nodes' logs with a line for each slice.
join_traces.py joins the traces of all machines.
"""
import argparse
import contextlib
import json
import lzma
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

MOMENT_S = 0.1  # how often the busy and the stolen time are read, so that a slice's delay can be laid beside them
NETWORK_COUNTS = ("InSegs", "OutSegs", "RetransSegs", "PassiveOpens", "CurrEstab", "TCPTimeouts", "TCPKeepAlive", "InOctets", "OutOctets")


class Processes:
    """Adds up the processor time of each kind of process: a role of Kestrel's, or another program."""

    def __init__(self) -> None:
        self.last: dict[str, tuple[str, int]] = {}
        self.ticks: Counter[str] = Counter()

    def sample(self) -> dict[str, int]:
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError):  # it has just ended
                name, _, fields = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
                ticks = sum(map(int, fields.split()[11:13]))
                kind, before = self.last.get(pid) or (kind_of(pid, name), 0)
                self.last[pid] = kind, ticks
                self.ticks[kind] += ticks - before
        return dict(+self.ticks)


def kind_of(pid: str, name: str) -> str:
    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return words[1] if len(words) > 2 and ("kestrel" in words[0] or words[0].endswith("/exe")) else name.partition("/")[0]


def network_counts() -> dict[str, int]:
    lines = (Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()).splitlines()
    pairs = (pair for names, values in zip(lines[::2], lines[1::2]) for pair in zip(names.split(), values.split()))
    return {name: int(value) for name, value in pairs if name in NETWORK_COUNTS}


def machine_ticks() -> dict[str, int]:
    user, nice, system, idle, waiting, interrupts, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"busy": user + system + interrupts + soft, "nice": nice, "idle": idle + waiting, "stolen": stolen, "user": user, "disk": waiting}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=Path, required=True, help="the site file's dir")
    parser.add_argument("--into", type=Path, required=True)
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    args.into.mkdir(parents=True, exist_ok=True)
    processes, moments = Processes(), []
    samples: list[dict[str, Any]] = []
    with subprocess.Popen(args.command, env=os.environ | {"KESTREL_LOG": "debug"}) as command:
        signal.signal(signal.SIGTERM, lambda *_: command.terminate())
        while command.poll() is None:
            now, ticks = time.time(), machine_ticks()
            moments.append((round(now, 3), ticks["busy"], ticks["stolen"]))
            if not samples or int(now) > int(samples[-1]["time"]):
                samples.append({"time": now, "machine": ticks, "network": network_counts(), "processes": processes.sample()})
            time.sleep(MOMENT_S - time.time() % MOMENT_S)
    logs = {log.parent.name: log.read_text(errors="replace") for log in args.nodes.glob("*/node.log")}
    trace = {"cores": os.cpu_count(), "samples": samples, "moments": moments, "logs": logs}
    (args.into / "trace.json.xz").write_bytes(lzma.compress(json.dumps(trace).encode(), preset=2))
    sys.exit(command.returncode)


if __name__ == "__main__":
    main()
