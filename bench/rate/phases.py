"""Sums up a fill on one machine: how long each phase of a slice took, why the slowest were slow, and how the cores were used."""
import os
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

Slice = dict[str, float]  # what a builder logged of one


def whole(s: Slice) -> float:
    return s["age_ms"] + s["fetch_ms"] + s["judge_ms"] + s["write_ms"]


PHASES: dict[str, Callable[[Slice], float]] = {
    "given out": lambda s: s["age_ms"], "half sent": lambda s: s["half_ms"], "90% sent": lambda s: s["most_ms"],
    "last asked": lambda s: s["last_asked_ms"], "last sent": lambda s: s["last_ms"],
    "judged": lambda s: s["judge_ms"], "written": lambda s: s["write_ms"], "whole": whole,
}
STAGES = ("age_ms", "fetch_ms", "judge_ms", "write_ms")


@dataclass
class Sample:
    """The machine's counters at one time."""

    at: float
    user_s: float
    kernel_s: float
    idle_s: float
    steal_s: float
    switches: int
    written_mb: float
    requests: int
    disk_busy_s: float
    runnable: list[int]  # threads that were running or ready to, at moments since the last sample


def print_phases(built: list[Slice]) -> None:
    """Prints the median, the 99th percentile and the worst, in ms. The times of sending count from the start of the fetch."""
    traced = [s for s in built if "half_ms" in s]
    if not traced:
        return
    print(f"{len(traced)} slices of a median {statistics.median(s['events'] for s in traced):.0f} events, in ms:", end=" ")
    ordered = {name: sorted(map(took, traced)) for name, took in PHASES.items()}
    print("; ".join(f"{name} {ms[len(ms) // 2]:.0f}/{ms[len(ms) * 99 // 100]:.0f}/{ms[-1]:.0f}" for name, ms in ordered.items()))
    last = Counter(s["last"] for s in traced)
    print(f"{len(last)} readouts were last at times, and none more than {max(last.values())} times")


def print_slowest(built: list[Slice], began: float) -> None:
    """Prints the slowest 1% of the slices: the second in which each ended, and its stages."""
    slowest = sorted(built, key=whole)[len(built) * 99 // 100:]
    print("slowest, as age+fetch+judge+write:", *(
        f"{s['at'] - began:.1f}s:" + "+".join(f"{s[stage]:.0f}" for stage in STAGES) for s in sorted(slowest, key=lambda s: s["at"])))


def print_cores(samples: list[Sample]) -> None:
    """Prints how the cores were used. A core is idle for lack of work only while the runnable threads are fewer than the cores."""
    a, b, cores = samples[0], samples[-1], os.cpu_count() or 1
    took, runnable = b.at - a.at, [n for s in samples[1:] for n in s.runnable]
    print(f"cores: user {(b.user_s - a.user_s) / took:.1f}, kernel {(b.kernel_s - a.kernel_s) / took:.1f}, stolen {(b.steal_s - a.steal_s) / took:.1f}, "
          f"idle {(b.idle_s - a.idle_s) / took:.1f}, of which {statistics.mean(max(cores - n, 0) for n in runnable):.1f} for lack of work; "
          f"a median of {statistics.median(runnable):.0f} threads could run; {(b.switches - a.switches) / took / 1000:.0f},000 switches a second; "
          f"the disk wrote {(b.written_mb - a.written_mb) / took:.0f} MB/s")
