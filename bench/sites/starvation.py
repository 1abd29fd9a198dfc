#!/usr/bin/env python3
"""Prints how much of a fill's residence and shedding its starved readout machines explain, from record.py's traces.

starvation.py --seconds 12 75 traces/*

Every event needs every readout. So each readout machine is taken for a queue, which the beam fills and the processor time that
its host allows empties. The longest queue, plus the time of a slice on sound machines, is the least residence of whole events.
What a host would have allowed is not known, so there are two estimates:

  as measured   a machine that waits for its host for over half of its processors' time can have only what it got
  by share      each of a machine's processors can run for the share of the time that its running ones did

Neither is a proof. Both are too high if a machine asked for less than it could have had, as it does once its boards are shed.
"""
import argparse
from collections.abc import Callable, Iterable
from itertools import groupby, pairwise
from pathlib import Path
from statistics import median, quantiles

from join_traces import Machine
from record import MOMENT_S
from time_table import Slice, began, worked_ms

Series = list[float]  # a value for each moment of the fill
Allowed = Callable[[float, float, int], float]  # cores, from those that were busy, those that were stolen, and all
ESTIMATES: dict[str, Allowed] = {
    "as measured": lambda busy, stolen, cores: busy if stolen > cores / 2 else cores - stolen,
    "by share": lambda busy, stolen, cores: cores * busy / (busy + stolen) if stolen else cores,
}
BEHIND_MS = 100  # a machine with a longer queue is starved
CAUSE_S, RECOVERY_S, TAKEOVER_S = 1, 3, 3  # how long a starved machine explains a spell's start, and its lasting; how long a takeover matters


class Fill:
    def __init__(self, machines: list[Machine], ramp_s: int, end_s: int) -> None:
        self.machines, self.ramp_s, self.moments = machines, ramp_s, round(end_s / MOMENT_S)
        self.slices = sorted((s for m in machines for s in m.slices() if s["durable"]), key=lambda s: s["time"])
        self.start = min(began(s) - s["age_ms"] / 1000 for s in self.slices[:10])
        self.readouts = [m for m in machines if "readout" in m.roles]

    def moment(self, time: float) -> int:
        return int((time - self.start) / MOMENT_S)

    def need(self, m: Machine) -> float:
        """The cores that a machine uses at the full rate: the median of the seconds in which it was neither starved nor spared."""
        seconds = [(m.used("machine", t, t + 1), m.used("network", t, t + 1)["OutOctets"])
                   for t in (self.start + second for second in range(self.ramp_s, round(self.moments * MOMENT_S) - 1))]
        full = 0.8 * quantiles((sent for _, sent in seconds), n=4)[2]
        ticks = sorted((ticks for ticks, sent in seconds if sent >= full), key=lambda ticks: ticks["stolen"])
        return median(t["busy"] + t["nice"] for t in ticks[: len(ticks) // 2 + 1]) / 100

    def queue_ms(self, m: Machine, allowed: Allowed) -> Series:
        """How much beam the machine has yet to send, at each moment."""
        need, queue, series = self.need(m), 0.0, [0.0] * self.moments
        for (since, busy, stolen), (until, busy_after, stolen_after) in pairwise(m.moments):
            if since >= self.start:
                took, beam = until - since, min((since - self.start) / self.ramp_s, 1)
                cores = allowed((busy_after - busy) / 100 / took, (stolen_after - stolen) / 100 / took, m.cores)
                queue = max(queue + took * (beam - cores / need), 0)
                for at in range(self.moment(since), min(self.moment(until), self.moments)):
                    series[at] = 1000 * queue
        return series

    def longest_queue_ms(self, allowed: Allowed) -> Series:
        return [max(queues) for queues in zip(*(self.queue_ms(m, allowed) for m in self.readouts))]

    def ages_ms(self) -> list[list[float]]:
        """The ages at which slices ended, for each moment. One whose events other builders had finished does not count."""
        ages: list[list[float]] = [[] for _ in range(self.moments)]
        done = bytearray(int(max(s["first"] + s["events"] for s in self.slices)))
        for s in self.slices:
            events = slice(int(s["first"]), int(s["first"] + s["events"]))
            if not all(done[events]):
                done[events] = b"\1" * int(s["events"])
                ages[min(self.moment(s["time"]), self.moments - 1)].append(s["age_ms"] + worked_ms(s))
        return ages

    def spells(self) -> Iterable[range]:
        """The moments from each start of shedding to its end, by the dispatcher's plan."""
        plans = sorted((plan for m in self.machines for plan in m.lines("plan")), key=lambda plan: plan["time"])
        for shedding, alike in groupby(pairwise(plans), key=lambda pair: sheds(pair[0])):
            pairs = list(alike)
            if shedding and (spell := range(self.moment(pairs[0][0]["time"]), min(self.moment(pairs[-1][1]["time"]), self.moments))):
                yield spell

    def takeovers(self) -> list[int]:
        moments = (self.moment(line["time"]) for m in self.machines for line in m.lines("dispatching"))
        return sorted(at for at in moments if 0 < at < self.moments)


def sheds(plan: Slice) -> bool:
    return any(plan.get(key) for key in ("step", "floor", "boards_last"))


def around(at: int, before_s: float, after_s: float) -> slice:
    return slice(max(at - round(before_s / MOMENT_S), 0), at + round(after_s / MOMENT_S) + 1)


def spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return " ".join(f"{ordered[min(int(share * len(ordered)), len(ordered) - 1)]:6.0f}" for share in (0.5, 0.9, 0.99, 1))


def print_spells(spells: list[range], queue: Series) -> None:
    starved = [ms > BEHIND_MS for ms in queue]
    for spell in spells:
        cause = max(queue[around(spell.start, CAUSE_S, 0)])
        recovered = max((at for at in spell if starved[at]), default=spell.start)
        print(f"  {spell.start * MOMENT_S:5.1f} to {spell.stop * MOMENT_S:5.1f} s: began {'with a' if cause > BEHIND_MS else 'with NO'} starved machine ({cause:.0f} ms behind),",
              f"and ended {(spell.stop - recovered) * MOMENT_S:.1f} s after the last had recovered")
    unexplained = sum(not any(starved[around(at, RECOVERY_S, 0)]) for spell in spells for at in spell)
    print(f"  Some machine was starved for {sum(starved) * MOMENT_S:.1f} s. The site shed for {sum(map(len, spells)) * MOMENT_S:.1f} s,",
          f"and for {unexplained * MOMENT_S:.1f} s of those none had been starved within {RECOVERY_S} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=int, nargs=2, required=True, metavar="SECOND", help="when the beam reaches its full rate, and when it ends")
    parser.add_argument("--slice-ms", type=float, default=175, help="the least residence on sound machines")
    parser.add_argument("traces", type=Path, nargs="+")
    args = parser.parse_args()
    fill = Fill([Machine(folder) for folder in args.traces], *args.seconds)
    needs = sorted(map(fill.need, fill.readouts))
    print(f"A readout machine needs {median(needs):.2f} cores in the median, and {needs[-1]:.2f} at the most.")
    ages, queues = fill.ages_ms(), {name: fill.longest_queue_ms(allowed) for name, allowed in ESTIMATES.items()}
    full = slice(fill.moment(fill.start + fill.ramp_s), None)
    print("\nResidence at the full rate, in ms: the median, the 90th and 99th percentiles, and the worst")
    print(f"  {'slices, as they ended':24}", spread(age for moment in ages[full] for age in moment))
    for name, queue in queues.items():
        print(f"  {'the least, ' + name:24}", spread(args.slice_ms + ms for ms in queue[full]))
    print("\nChanges of dispatcher")
    for at in fill.takeovers():
        near = around(at, 0, TAKEOVER_S)
        print(f"  {at * MOMENT_S:5.1f} s: the worst slice was {max((age for moment in ages[near] for age in moment), default=0):.0f} ms old; the least,",
              ", ".join(f"{name} {args.slice_ms + max(queue[near]):.0f}" for name, queue in queues.items()))
    for name, queue in queues.items():
        print(f"\nSpells of shedding, with the machines {name}")
        print_spells(list(fill.spells()), queue)


if __name__ == "__main__":
    main()
