# A move was tried on the first blocks only (M4)

**Found by** the tester of an earlier fix of the trial. We then showed it on real processes, with 16 blocks of 1,500 parked events and a new cut that suited the first blocks' payload. The move needed no `--force`, and every event of the last four blocks was rejected. That happened when those blocks had another payload, when they had none, and when they had yet to be taken. A cut that suited only the first half of the backlog passed too, with no payloads involved.

**Cause.** The sample was a menu's first 10,000 parked events, and one verdict covered all of its blocks.

**Fix.** The sample now comes from all over the backlog, from at least 32 blocks if there are so many. And a menu's blocks are divided into *stretches* that get the same payloads, each of which must pass by itself. A stretch with too few events to tell, such as one that is yet to come, borrows events from the others and judges them with its own payloads.

**Rejected on paper.**

- A spread sample alone passes a move that ruins a quarter of the blocks, since the whole does not halve.
- Judging a small stretch on its own events alone would refuse mild moves by chance, as when its one saved event is lost.
- A fixed budget for all stretches together would leave each too few events to show anything.

**Tests.** `TestAMoveIsTriedWithEachPayloadOfTheBacklog` and `TestASampleOfParkedEventsComesFromAllOverTheBacklog` replace the expected failure. On real processes all four cases are now refused, and a mild move still passes, also with a payload for each block.

**Cost.** The trial takes up to 10,000 events for each set of payloads. With 16 sets and 24,000 events it took 3.9 s on two cores, where the old trial took 1.5 s. A line must have events in each stretch's sample, so `--accept-rare` is needed more often.

**What a trial cannot see.** A payload that is given after the move was never tried with it. And where payloads are the same, a loss that stays below half of the whole backlog passes, as documented.
