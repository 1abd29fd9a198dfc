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
The spill's dead time was unexpected. We believe that it wrote over 1 GB/s to the disk that the stores sync on, and held them up; we did not trace it.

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

## What is left

Spilled events wait until a builder is idle, so their blocks stay open for as long as the farm is short. Dead time begins with up to a quarter of the memory unused, so
an outage of 2.5 s with no spill costs about 1 s in the model, where 0.5 s would do.

`short_farm.py cpu` is at the edge. At 60% of the farm it passed once, and then lost 2%, 4% and 4% of the beam in three runs at `59b5e4f`, whose trials set the beam 4 to 7% higher.
At the top level the median event still costs about 0.6 ms of the 1 ms, for the protected lines. Of the core, on a busy machine, stage one had 87%, the builder 10% and stage two 3%.
Slices there have about 20 events, because their size follows stage one's time on the clock, queueing included. Sizing them by processor time was not tried.
