# Keeping the physics with part of the farm

## The problem

On 130 machines with 12 of 72 farm nodes left for 45 s, 79% of that beam became dead time, and the prescale level stayed at 0. Control's governor saw
only the buffer. Prescales acted after the farm had done all its work. And each readout overflowed at its own IDs, while the others still sent theirs.

## What to do with the excess

`bench/overload/overload.py KESTREL remedies` gives one farm core 20 s of a beam that is too large for it, with room for each remedy in turn. One run each, at `256bf6f`,
on an otherwise idle 32-core AMD EPYC with one disk. Parking is always allowed up to half of the buffer, which is small in the rows that are not about it.

| Short of | Room for | Spilled, parked, partly built | KB fetched an event | Protected saved | Charm saved | Dead time | Drain |
|---|---|---|---|---|---|---|---|
| Stage one (950/s at 1 ms) | Spill | 17%, 12%, 0 | 120 | 81 | 53 | 0 | 11 s |
| | Parking | 0, 33%, 0 | 120 | 81 | 111 | 0 | 13 s |
| | Neither | 0, 9%, 59% | 58 | 81 | 39 | 0 | 5 s |
| Building (20,000/s) | Spill | 20%, 4%, 18% | 90 | 182 | 150 | 37,513 | 17 s |
| | Neither | 0, 0, 68% | 51 | 203 | 74 | 0 | 6 s |

Parking and spill lose nothing but only put the work off, at 120 KB of disk for each excess event and twice that for parking. Parking cannot help a farm that is short of bytes,
since it fetches them all and writes them twice. Only two steps can go on for ever, so they come last and have no limit.
The spill's dead time was unexpected. It did not come back in one run after the change under "A spill that is wasted", so that is its likely cause, but we have no trace of it.

## Choosing the level

The dispatcher needs no model of what a level saves. While its queue is not empty the builders are never idle, so any rule that keeps the queue steady
examines as many events as the farm can. The level is proportional to the queue over a band of 0.3 s, which begins where the lossless steps ran out.
The band then slides down by a tenth of the beam, to win back room for the next fault. The first rung builds in two steps and drops nothing.

A jump to the top level was set aside on paper: a farm that is 5% short would lose 0.9 s of the stream in every 20 s, where the first rung loses none.
In the model of `internal/readout/dispatch/site_test.go`, with no spill, 40 s of short farm gave:

| Farm, of what whole events need | Built in two steps, s | Low-priority stream unexamined, s | The least possible |
|---|---|---|---|
| 95% | 2.3 | 0 | 0 |
| 50% | 29.1 | 0 | 0 |
| 30% | 39.3 | 5.0 | 4 |
| 20% | 39.4 | 24.4 | 24 |
| 14% | 39.4 | 35.9 | 36 |

A backlog alone is no reason to shed: after an outage it is large and falling. So it must have grown while slices were getting through.

## Dead time

A ring frees only its oldest events, so those are the ones to give up. The dispatcher names them before any ring overflows, and a builder then records
them without fetching. Three things kept the loss above the shortfall, and each has a rule:

| Waste | Rule |
|---|---|
| Slices were begun just before they were spilled or given up, so a slow readout paid twice | Builders take what they can finish in time, and leave the rest |
| Every builder filled its three slots at a slow readout | No more events are being fetched than got through in the last half second |
| The word reached a slow readout after its ring was full: 1,860 to 27,767 events were incomplete in three fills of 30 s | Readouts are called at once, and an overload that lasts keeps a wider margin |

**What we got wrong.** The edge of the live window first moved with the clock. Each slice then left a sliver behind it, and 40 s of overload made 2,000 ranges
of dead time in the model. Moving it in steps makes about 300. The model also first freed spill event by event, which let a full spill churn and cost up to 6 points;
a readout frees whole files, and does not.

On 30 one-core machines with the farm at 99%, 825 events were lost with the spill nearly empty. The trace showed slices left to a spill that had never written, and given up
0.4 s later. Nothing is now left to a spill until it has kept up for 0.5 s, and the first dead time gets no extra margin. That has been run only in the model.

## A spill that is wasted

Readouts on one core lost 67% and 73% of a beam of twice their capacity, on a busy machine. We expected failed slices, and the trace had almost none. The profile had 38% of the readouts'
processor in writing and deleting spill. The spill was slower than the excess, so dead time overtook it, and that freed its files: it never filled, and never stopped. The model had hidden this.

To stop spilling at the first dead time would cost an outage all that a slow disk can save. So a spill rests only while most of what it writes is given up and builders release more than it keeps.
It tries again every 8 s of beam time, so that all readouts try together.

The failed audits came with incomplete events. Those had overflowed one ring just before the word came, and the audit refuses an event that lacks a whole readout unless it is told of that loss.
We read that from the audit's rules; the failed runs' full output was not kept. Overflow within 0.5 s of named dead time is now given up everywhere.

| Short party, at twice its capacity (limit 55%) | Before, at `256bf6f` | After, one run each unless two are given |
|---|---|---|
| Farm | 62% | 55.8%, 49.9% |
| Readouts | 56%, and 6,327 incomplete | 53.4%, none incomplete |
| Both, on one core | Not run | 58.5%, none incomplete |

Capacity comes from a trial of 3 s, and one core's rate moved between 11,000 and 20,000 events/s within a fill. A readout also pays to take in the events that it gives up: 7% of its processor.

A TCP feeder's backlog showed the opposite mistake. It fills memory at the pace of the spill and loses nothing, but the dispatcher named dead time and skipped readouts that were about to return.
Memory now counts as no pressure while the marks gain on the clock and the feeder can be made to wait.
A skipped readout also cost the whole spilled backlog at once: 11,000 events in one check, for a wait that ended 0.6 s too soon. Only the live beam presses, so the backlog waits on while the spill has room.
At first it waited only as long again, and an outage of 8 s that followed one of the farm cost 13.6 s of beam.
To build the oldest first, at the beam's pace, would lose less still, but would send the whole beam through the disks for as long as the readout is away.

## Short of stage one

The case `cpu`, which leaves 60% of the farm, lost 2 to 4%. Stage one's mean work, in medians, over 6,000 events of the default detector:

| | Work |
|---|---|
| Whole, every line | 1.247 |
| Top level: the first step, of which 0.228 is busy events' muon stubs | 0.872 |
| Top level: judging afresh the 1.7% that it does not reject | 0.023 |

So the protected lines need 72% of stage one, and no prescale can bring that to 60%. Most of it is reading the calorimeter and muon boards, which any exact first requirement must do.
The script counts building and stage two in its capacity too, so the top level is only a few percent short, and the outcome depends on what memory, spill and buffer still hold. Each percent counted:

| Waste | Change |
|---|---|
| 40 slices a second, because the sizer counts queueing; the builder had 10% of the core | Early slices are three times as large: 6% |
| Parking overshot from half of the buffer to 62%, while events still cost the most | It stops by the fill that is coming |
| Dead time began with a third of the buffer empty | The top level parks its excess up to 78% |
| What the first step kept was judged twice more | A late slice parks it without the second time |

Parking up to 85% was tried first. The protected streams then filled the rest, the builder waited 3 s for its stores, and a farm at 53% lost 21%.
Stage two was not the cause: its 3% of the core frees the room that parking uses.

### Parking the busy events

None of that removed the 72%. The median event's 16,897 steps are 4,217 for muon stubs, 6,678 for clusters and 5,983 for charm's tracks, and nothing is charged twice but the 1.7% that are kept.
But the 0.5% of events that are busy take 834,000 each, a quarter of the top level's work, and they can be told beforehand: their first step brings about twice the bytes.

| Option | Verdict |
|---|---|
| Seed stubs in the outer station, which showers miss | Exact, but busy events would stop being busy. That is a lighter workload |
| Stop a search at a budget of steps, and park the event | Every user's algorithm would have to obey it |
| Park the events that bring half as much again as the slice's median | Built. It needs nothing of an algorithm, and a wrong guess costs only room |

A parked busy event spares 50 times the work of an ordinary one for the same 120 KB. Only the top level does it, so the level's own rule parks no more than it must:
in a traced run the mean level was about 10 of 11, about three events a second were parked, and slices were 0.1 s old. The work is put off, not saved.
A farm that is short of bytes does not do it. On a detector whose sizes spread widely, that would fetch and write many events to spare little.

## Results

On 16 of 32 cores of an AMD EPYC (10 for `cpu`), while other work ran on the rest. The runs are of `40ab0dc`, `6f5e5e9` and `afb91ab`, and every audit was clean.

| Case | Farm left | Beam, events/s | Lost | Protected events saved |
|---|---|---|---|---|
| `cpu` | 60% | 1,138; 1,148; 1,102 | 0; 0; 0 | All |
| `bytes` | 33% | 56,338; 62,506; 51,953 | 0; 0; 0 | All |
| `bytes` | 25% | 75,117; 82,051 | 0; 0 | All |
| `bytes` | 22.5% | 87,575 | 12% | 1,750 of 1,953 |
| `bytes` | 20% | 102,041 | 20% | 1,886 of 2,313 |
| `past` (limit 45%) | 60% | 67,204; 66,489; 69,832 | 31%; 31%; 37% | |

One more `past` run, on cores that other work was using, lost 4% with the whole farm, and so ended before its test.

| `overload.py excess`, lost | 1.1 times (limit 14.1%) | 1.3 times (28.1%) | 2 times (55%) |
|---|---|---|---|
| Farm | 3.2% | 8.4%; 16.1% | 39.5% |
| Readouts | 0 | 0 | 32.4% |
| Both, on one core | 13.5% | 20.3% | 47.4%; 48.4% |

The trial of 3 s reads low for the first two, which flatters them. So they were run again with larger beams, and judged by the highest rate that any fill kept.
The farm kept 45,700 events/s, and lost 52.1% of 2.1 times that, which is that fill's own excess. The readouts kept 74,800 at 1.15 times, and lost 30.4% at 1.34 times (excess 25.4%) and 54.6% at 2.1 times (52.1%).

## A third of the farm at full size

`third-of-farm.yaml` **fails** at `8541942`. It has 480 readouts on virtual machines at 200,000 events/s, and 256 MiB of spill, which is a second of a hot board.
For 30 s, 24 of 140 farm nodes are left. They fetched 7.5 GB/s at most, which is 31% of the beam. Each row is one run of seed 2702, and both audits were clean.

| Workers | Dead time, of those 6 million events | Events in a two-step slice | Events/s built, at most, over 2 s | The least, once the level had risen |
|---|---|---|---|---|
| 1 | 1,302,347 | 421 | 176,000 | 121,000 |
| 3 | 1,012,293 | 1,263 | 234,000 | 90,000 |

With one worker the farm may be short even at the top level: a slice of 7 MB still takes 200 ms to fetch. With three it is not short, and **the loss is the ladder's own**. From the builders' trace:

| Seconds | 30 | 32 | 34 | 36 | 38 | 40 |
|---|---|---|---|---|---|---|
| Median level | 11 | 4 | 11 | 0 | 11 | 11 |
| Events/s built | 199,000 | 125,000 | 229,000 | 90,000 | 224,000 | 156,000 |
| Median fetch, ms | 291 | 461 | 291 | 719 | 285 | 287 |

The level swings over its whole range every 4 or 5 s. At the low rungs the charm line has its events fetched whole, and slices of 1,263 events then hold all the builders' slots for most of a second.
The rule under "Choosing the level" assumed that a level acts at once. On 130 machines, with 40 readouts, the same spill lasted several times as long.

The model swings too, once the low-priority line costs whole events and the builders hold half a second of beam or more. With a fifth of the farm, the seconds of dead time in the first 6 s, and in the next 30:

| | 12 builders | 16 | 24 |
|---|---|---|---|
| Before | 0.2, 1.6 | 0.5, 1.8 | 0.7, 0 |
| The level falls over eight slices' time | 0.1, 0.2 | 0.3, 2.8 | 0.7, 3.6 |
| **Large slices only in the upper half of the levels** | 0, 0 | 0.1, 0 | 0.5, 0 |

Slowing the fall was our first guess, and only moves the swing.

### The first seconds

What was left came at the start, and we had put it all down to the whole slices that builders already hold. The model had one readout, which hid a second cause. **The ladder took the spill's room to be that of the mean board**,
five times the hottest's. So it waited until that board's spill was three quarters full, and a site with a spill lost more than one with none. Seconds of dead time in the model's first 8 s, with a fifth of the farm:

| | 12 builders: no spill; a second for the hottest board | 16 | 24 |
|---|---|---|---|
| Before | 0.24; 0.48 | 0.31; 0.90 | 0.87; 1.00 |
| The room is the hottest readout's | 0.24; 0 | 0.31; 0 | 0.87; 0.04 |
| And count what the backlog will gain while builders finish their slices | 0; 0 | 0; 0 | 0.06; 0 |
| **The same, up to 0.3 s** | 0; 0 | 0.09; 0 | 0.21; 0 |

Without that bound the ladder was climbed in a run's first milliseconds, when nothing has finished yet. It then never came down, which was an older fault: the band stayed where a thin beam had put it.
The gain is not counted while parking can cut the slices short, or shedding began with the buffer at 47%. With a third of the farm the model lost nothing in any of these.

`bench/overload/slow-ports.sh` then ran real processes behind slow ports: 96 readouts at 5,600 events/s, with 10 of 12 farm nodes killed for 30 s. One run each, on the same seed in each row.

| The farm that is left carries | `8541942`: dead time, spilled, worst residence | With both cures |
|---|---|---|
| 62% of the beam | 0; 27,815; 2,009 ms | 0; 2,274; 1,156 ms |
| 41% | 0; 44,123; 1,800 ms | 0; 13,575; 1,193 ms |
| 31% | **1,063**; 100,747; 2,345 ms. It saved 32 `jets` | **0**; 19,867; 1,195 ms. It saved 33 |

With 480 readouts and 31%, which took 18 cores, neither lost anything and both saved the same `muons` and `jets`. The worst residence was 1,975 ms before and 1,699 after.
**The cures have not run on many machines.** We asked twice more, for 130 and for 24, and could have none.

The live count of dead time stood at 2,546 in the run that lost 1,063. It counts what is given up, and an attempt that already has those events may still win.

## A change of run while the farm is short

Runs are given out in turn, so the next waits in the readouts while the last one's spill drains. The ladder measures its queue against the beam, and an ended run has none. So it came down to level 0 just when the farm had two runs to catch up with.
We found that by reading, after a checker's drill had shown two runs in one memory. The two runs' spills now count as one, and when that or a memory is running out, the old run drains at the top level.

With ports for 31% of 3,000 events/s and `run next` after 18 s, the second run lost 27,659 of its 72,000 events before, and none after. That is one run each, and the first run saved the same `muons` and `jets` in both.

## What is left

Spilled events wait until a builder is idle, so their blocks stay open for as long as the farm is short. Dead time begins with up to a quarter of the memory unused.

A fifth of the farm is out of reach, and a quarter is about the least. At the top level one core builds about 80,000 events/s, four times what it builds whole. Stage one has 48% of it,
and the first step's 12% of the bytes still costs all of the protected lines' work. Parking the busy events would win about a tenth here, by the profile, which is not enough.

The low rungs once wasted work on the reference menu. Its charm line needs the tracker for every event that it examines, so at level 0 every event was screened and then judged again, for 2.20 medians in place of 1.25.
An algorithm now declares that (`NeedsWhole`), and its events are not screened. Learning it from the first events would need no declaration, but would still fetch level 0 in two steps.
