# Prescales hash the event, and drop it whole

When the level moves is in [prescale-governor.md](prescale-governor.md). This is about which events a level drops. The options were compared by reasoning against the promises; only the one chosen was built.

## Problem

A slice may be judged twice on different nodes, in pieces of any size, and again by stage two and by replay. All must drop the same events, and every drop must be counted by stream and block. CMS found that counters reset in each block might never fire on a small sample, and could not be reproduced with threads.

## Which events

| Option | Why not |
|---|---|
| Every Nth event that passes | Depends on who saw which events, so a retry would disagree. |
| ID modulo N | Streams would all keep the same IDs, in step with anything periodic in the beam. |
| Hash modulo N | Reproducible, but the events kept at 1 in 3 are no subset of those kept at 1 in 2. |
| Hash in the lowest Nth of its range | Chosen. |

The hash covers the run, the ID and the stream's name, as LHCb's covers the line's name, the run and the event. It leaves out the menu's version, so changing another line does not change which events a stream keeps. A whole stage one with the toy algorithms, cuts included, takes 59 ns (`BenchmarkStageOne`). The same 4,596 events on or one bit from a threshold get the same outcomes from 1, 3 and 100 workers, in batches of 1, 37 and all, with children dying (`TestSameDecisionsForAnyBatchSizeAndWorkers`).

## Where

After stage one. Before it, a prescale would also save CPU, but nobody would know whether the stream wanted the event, so drops could not be counted. After stage two it would free no buffer, which is its purpose.

## Events that several streams select

The obvious rule switches off the lines of each stream that drew a drop. Take an event that passes a protected line and a prescaled charm line in stage one, then fails the protected line in stage two. Under that rule it is rejected as `stage2`, although the charm line might have saved it: a loss that no count shows.

So an event is dropped only if all its streams drop it, and otherwise keeps all its lines. It is parked either way, so this takes no more buffer. The price is that a low-priority stream holds a little more than one in N of the events that it shares. Each decision records the lines that passed stage one, from which the event's weight follows exactly.
