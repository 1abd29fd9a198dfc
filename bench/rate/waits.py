#!/usr/bin/env python3
"""Traces the kernel's scheduler while a site runs on this machine, and prints what each role's threads wait for.

waits.py [SECONDS]

It needs perf, and the right to trace the whole machine. A thread is `ready` from its waking, or from being interrupted,
until a core takes it. Cores that are idle meanwhile are the kernel's to answer for, and the other idle cores are Kestrel's.
"""
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

ROLES = {"readout", "detector", "farm", "judging", "store", "control"}
EVENT = re.compile(r"\s*(-?\d+)/(-?\d+) +\[(\d+)\] +([\d.]+): +sched:(\w+): (.*)")
SWITCH = re.compile(r"prev_pid=(\d+).*prev_state=(\S).*next_pid=(\d+)")
WOKEN = re.compile(r" pid=(\d+)")


@dataclass
class Trace:
    """Sums of seconds. Those of cores and threads are weighted by their number."""
    seconds: float = 0
    idle: float = 0
    idle_while_ready: float = 0
    process: dict[int, int] = field(default_factory=dict)  # of each thread
    ran: defaultdict[int, float] = field(default_factory=lambda: defaultdict(float))
    waits: defaultdict[int, list[float]] = field(default_factory=lambda: defaultdict(list))
    sleeps: Counter[int] = field(default_factory=Counter)


def roles_of_processes() -> dict[int, str]:
    found = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):  # it has ended
            words = path.read_text(errors="replace").replace("\0", " ").split()
            if len(words) > 1 and words[1].strip("()") in ROLES:
                found[int(path.parent.name)] = words[1].strip("()")
    return found


def read(lines: Iterator[str]) -> Trace:
    t, last = Trace(), 0.0
    running: dict[int, tuple[int, float]] = {}  # each core's thread, which is 0 if it is idle, and since when
    ready: dict[int, float] = {}
    for event in filter(None, map(EVENT.match, lines)):
        core, now = int(event[3]), float(event[4])
        t.process[int(event[2])] = int(event[1])
        idle, passed = sum(thread == 0 for thread, _ in running.values()), now - (last or now)
        t.seconds, t.idle, last = t.seconds + passed, t.idle + idle * passed, now
        t.idle_while_ready += min(idle, len(ready)) * passed
        if switch := SWITCH.search(event[6]):
            leaves, comes = int(switch[1]), int(switch[3])
            t.ran[leaves] += now - running.get(core, (0, now))[1]
            if leaves and switch[2] == "R":
                ready[leaves] = now
            else:
                ready.pop(leaves, None)
                t.sleeps[leaves] += 1
            if comes in ready:
                t.waits[comes].append(now - ready.pop(comes))
            running[core] = comes, now
        elif (woken := WOKEN.search(event[6])) and all(thread != int(woken[1]) for thread, _ in running.values()):
            ready.setdefault(int(woken[1]), now)
    return t


def main() -> None:
    roles = roles_of_processes()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        events = ["-e", "sched:sched_switch", "-e", "sched:sched_waking"]
        subprocess.run(["perf", "record", "-qa", "-m", "2048", *events, "-o", f"{folder}/trace", "sleep", (sys.argv[1:] or ["1"])[0]], check=True)
        script = ["nice", "-n", "19", "perf", "script", "-i", f"{folder}/trace", "-F", "pid,tid,cpu,time,event,trace"]
        t = read(iter(subprocess.run(script, capture_output=True, text=True, check=True).stdout.splitlines()))
    print(f"{t.idle / t.seconds:.1f} cores idle, {t.idle_while_ready / t.seconds:.1f} of them while threads were ready")
    print("role: cores, threads ready, median and 99% wait in µs, sleeps a second")
    for role in sorted(set(roles.values())):
        threads = [thread for thread, process in t.process.items() if roles.get(process) == role]
        waits = sorted(wait for thread in threads for wait in t.waits[thread]) or [0]
        print(f"{role}: {sum(t.ran[thread] for thread in threads) / t.seconds:.1f}, {sum(waits) / t.seconds:.0f}, "
              f"{1e6 * waits[len(waits) // 2]:.0f} and {1e6 * waits[len(waits) * 99 // 100]:.0f}, {sum(t.sleeps[thread] for thread in threads) / t.seconds:.0f}")


if __name__ == "__main__":
    main()
