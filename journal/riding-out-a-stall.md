# Riding out a stall

## The problem

[The brief's test](where-the-time-goes.md) fails mostly because hosts starve two or three of the 120 readout machines at any moment. The question was how much of the harm is Kestrel's own.

## The model

[The site's model](a-model-of-the-site.md) now replays those stalls (`starve.go`). A stall begins once a second on average and lasts one to four seconds. In each second the machine gets 0.2 to 0.7 of a core, where it needs 0.7 at 100,000 events/s. Its port is what slows, because two thirds of a real machine's time go to its network's tunnel.

That gives about 73% partly built, a median residence of 740 ms and 3 to 6% dead time. A real fill at 110,000 had 68%, 639 ms and 1.9%. So the model is about as bad as the worse real machines, and harsher in dead time.

## What was kept

| Change | Case | Before | After |
|---|---|---|---|
| [Each machine has its own probe](bugs/a-recovered-readout-stayed-fetched-last.md) | One machine recovers while another stays slow | Fetched last for 4.4 s more in one seed of three, and for 6.5 s when a third machine followed | Within 3 s in five seeds of six, and 3.3 s in the sixth. With the third machine, still about 4 s |
| The same | Ten single stalls as measured: the longest shedding after a recovery | 2.1 s | 1.6 s |
| [No prescale for a machine that every event needs](bugs/a-prescale-that-relieved-nothing.md), until the floor rises | It sends 0.7 of the beam for 2 s | 12% unexamined | None |
| Both | Two or three stalls at any moment, ten seeds: partly built; unexamined; dead | 73%; 34%; 3.3% | 70%; 29%; **5.1%** |

Single stalls had no dead time and no unexamined events in those ten seeds, before or after. Nothing was shed in the first 4 s of the brief's ramp, before or after.

**Dead time under continual stalls did not fall.** The last row's rise is mostly from one seed, and variants that should make no difference gave anything from 4 to 8%.

## On real processes

One of 48 readouts had its port cut to 40% of its need for 3 s, five times in each fill, at 2,500 events/s on two cores. No fill had dead time. The readouts shared a machine, so this tests only the probe.

| Program | Fetched last for so many seconds after each recovery | Worst residence, ms |
|---|---|---|
| Before | 1.8 to 2.7 | 722 |
| After | 1.9 to 2.3 | 845 |
| After, while other work crowded the machine | 1.8 to 3.0 | 1,305 |
| The same | 1.9 to 2.8 | 1,705 |

The last two failed the scenario's expectations, and left 1,453 and 549 events unexamined. The old program was not run on the crowded machine.

## What failed

The figures are dead time under continual stalls, over six to ten seeds. The variants that they were compared with gave about 6%.

| We tried | Result |
|---|---|
| No window and no ladder | 5.6%, with a median residence of 1.2 s. It first showed 0.02%, which was the model's fault: a piece that was being sent did not hold its ring |
| A fixed window of 1.6 or 2 times a calm site's | 5.3 and 5.5% |
| Fetching a machine last on the builders' waits alone, with no limit measured | 5.3% |
| Forgetting limits that are not met, and fetching every slow machine last before any prescale | 6.0% |
| Giving slices out at an even pace | 6.1%, though one stall's worst residence fell by 150 ms |
| Not skipping the events that are likely to miss their deadline | 4.9% |
| Leaving chance waits out of a proven delay. On this network they switch off the measuring of links | 8.3%, so the narrower window that follows does harm |
| Waiting for a backlog of 1 s before a machine is fetched last | A stall at half of the beam for 1 s then sheds nothing. But longer ones took 230 ms more, and two that overlapped had dead time in two seeds of six, where they had none |

The last row is why a stall that takes residence past about 0.9 s still has its machine fetched last. That step loses no event, and until it ends, such a stall cannot be told from one that lasts.

## What stands in the way

- **An eighth of the machines have boards that every event needs,** and no step relieves them. The seeds with over 5% dead time each had such a stall with a shortfall of 0.8 to 1.4 s of beam.
- **A starved machine serves all its grants at once,** so the oldest events wait for the whole queue. A shortfall of 0.9 s then gives a residence of about 1.65 s, and the work on events that are given up is wasted. Sending the oldest first was not tried.
- **Building in two steps makes such a stall worse.** With 0.29, 0.8 and 0.53 of the beam in three seconds, the site lost 1.8% of a short fill with no ladder, and 12% with it. The floor still takes that step at 65% of the memory. In the model a message costs little, so a real machine may gain more from the larger slices.
- **A second stall can meet the backlog of the first,** when 0.8 s of beam is in flight. No machine is probed while prescales last. Both are expected failures in `cases_test.go`.

The rejected designs are in `c9e2f87c`, `6ace2772` and `844c49ab`, behind switches.
