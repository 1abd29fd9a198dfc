# Tests of the ladder's floor, the faster data path, spares and guards

Four testers, all models, each tried one group of changes that they had not written, on real processes and for 23 to 30 minutes. None saw a wrong, changed or doubled decision. Each found a regression. The bugs that were fixed are in the entries of those changes, and this one has the rest.

## Finds that are open

The README describes how each shows. These causes come from reading or from one trace. The first three have no expected-failure test.

| Find | Cause |
|---|---|
| Narrow ports at the stores cost up to 3.9 s when a spill fills | Slices of level 0 take seconds to write, builders then give no credit, and `Outdated` leaves out slices that are being written. So few results count as standing still, and the floor rose only at 87% |
| Farm ports that suddenly narrow cost 0.15 to 0.8 s | Slices that are taken back all go to the one builder that seems quickest, and are then hedged |
| The wait of spilled events gives up while the buffer is falling | `lowest` is set before the work in flight has landed, so the fall from the peak counts for nothing |
| A start gives up a backlog that a former holder is sending slowly | One probe of over 0.5 s clears `answering`, and relayed pieces do not reset `StillFor` |
| A needed node is retired at a run's start, with a long `readout_buffer` | The first readings of the load are too low |

## What held

- For one scenario and seed, the generated bytes, every decision and the saved events were the same before and after the changes for speed, also without AVX-512 and without AVX2.
- A site of 88 one-board readouts with huge, missing and out-of-step fragments passed an independent checker six times, whole and in two steps, and mixed with `52283076`.
- In 34 fills that overloaded each resource in turn, with faults, every stop ended and every decision was right. Prescales ended within about 2 s of a shortage, and fetching last within about 4 s.

## Planted errors

The nearest packages' tests caught 27 of 39 errors that were planted in the new fast paths. These five most need a test: columns that are freed before a step ends; columns' memory that does not grow; places that are wrongly taken to be equal; clocks that `IndexRegular` notes at consecutive places for scattered events; and `offerGathered` going on after a short write. The other seven were in the first offset of a packet, the generator's carry, times, fence and packet size, and the builder's delayed acknowledgement.

## Second readings of changed tests

| Change | Verdict |
|---|---|
| `TestTheBuffersLevelRisesInTimeAndFallsToZero` has a farm five times as large | **Weaker.** The original fails, since a half-busy farm now prescales early at 70%. It is back, with only that check as an expected failure |
| `TestASiteThatComesBackSlower…` counts bytes in flight, not events | **Weaker.** The original fails on all three seeds, with about 7,600 events against 4,452. It is back as an expected failure |
| Two tests that a full buffer sheds nothing while it is steady or emptying are gone | A deliberate reversal. The replacements are strict for the new rule |
| `TestRule4TheLevelIsComputed` demands the top level where none carries the beam | A deliberate reversal, with a check of dead time added |
| The model's case "one recovers while others follow" | Added with a limit, and then made an expected failure |
| A fill's check of early prescales | It had been widened beyond the manual's rule, and was tightened to it |
| The test that a new leader waits for a holder was replaced | Weaker. It is back, with the wait |
| The tests of a rebooting holder and a restarted feeder | Weaker as proof, since they check a record and not the events |
| The tests of retirements, of an outvoted readout, of a sender's memory, of `IndexRegular` and of laggards' turns | As strict, or stricter |
| The spill's mark in `TestSpilledEventsWaitOnlyWhileMostOfTheSpillIsFree`, the count of marks, and a row of the readout's furthest word | As strict, for the changed rules |
| `TestASampleStandsForTheBacklog` | Stricter, but it no longer checks that the sampled events are distinct, or tiny samples |
| The wait that two tests of a left backlog now include | Slightly weaker, since the move may come 10 s later, as it now should |
| The 850 ms of `TestStarvedBuildersAfterAHandover` | No second reader yet |

## Leads

- A probe for each machine about doubles the median residence when several readouts are slow.
- Once, the return of two stores shed 3,541 events with ample spill and an empty buffer.
- `Outdated` may take back slices of a menu with fewer levels, for no gain.
- A backlog that a start leaves behind because it awaits room is built only once no fill is open, and is on one disk until then.
- The `node move` that confirms a spare's cables also gives up the backlog, and a stop that waits for a former holder blames the feeders.
- No guard covers `node absent` on a readout with a backlog while the run is open and its feeder idle.
- A builder's delayed acknowledgement takes up to 40 ms, which is close to the links' least timeout of 50 ms. Nobody has tried that with lost packets.
- One fill of 480 readouts on a crowded machine built no slice at all, and its output was lost.

## Fixes that no tester has tried

These came after the testers' reports: the wait for a restarting holder and the guessed start, the slow readouts that hid one another, the stop beside events that await room, the spill's mark, the move's second sample, `node absent` after a stop, the floor's last changes, the late change that yields, and the mark for 16,384 events.
