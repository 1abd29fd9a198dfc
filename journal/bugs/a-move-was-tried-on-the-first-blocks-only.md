# A move was tried on the first blocks only (M4)

**Found by** the tester of an earlier fix of the trial. We then showed it on real processes, with 16 blocks of 1,500 parked events and a new cut that suited the first blocks' payload. The move needed no `--force`, and every event of the last four blocks was rejected. That happened when those blocks had another payload, when they had none, and when they had yet to be taken. A cut that suited only the first half of the backlog passed too, with no payloads involved.

**Cause.** The sample was a menu's first 10,000 parked events, and one verdict covered all of its blocks.

**Fix.** The sample now comes from all over the backlog. And a menu's blocks are divided into *stretches* that get the same payloads, each of which must pass by itself. A stretch with too few events to tell, such as one that is yet to come, borrows events from the others and judges them with its own payloads.

**Rejected on paper.**

- A spread sample alone passes a move that ruins a quarter of the blocks, since the whole does not halve.
- Judging a small stretch on its own events alone would refuse mild moves by chance, as when its one saved event is lost.
- A fixed budget for all stretches together would leave each too few events to show anything.

**Tests.** `TestAMoveIsTriedWithEachPayloadOfTheBacklog` and `TestASampleStandsForTheBacklog` replace the expected failure. On real processes all four cases are now refused, and a mild move still passes, also with a payload for each block.

**Cost.** The trial takes up to 10,000 events for each set of payloads. With 16 sets and 24,000 events it took 3.9 s on two cores, where the old trial took 1.5 s. A line must have events in each stretch's sample, so `--accept-rare` is needed more often.

## The first fix had bugs of its own

The tester of the guards found three on real processes. The first and the last were new.

| What showed | Cause | Fix |
|---|---|---|
| With 8 blocks at 5,000 events/s and 16 at 450, a move that lost 85% of the good events needed no `--force`. | Each block gave an equal share to the sample, whatever it held. Stretches of unequal size could count equally in the whole, too. | A first pass counts each block's parked events, and each block gives in proportion. The whole counts the same share of every stretch. |
| In one block of 48,000 events, a cut that suited only the first 10,000 passed. | A block gave its first events. | The first pass keeps a reservoir sample of each block's IDs. |
| With a payload for each block's drift, a harmless move was refused even with `--accept-rare`. | A stretch that lacked one rare line borrowed events for all lines. Its payload did not fit them, and they outvoted its own. | Borrowed events count only for the yields of which the stretch's own events keep no more than half, or have none. Failures of algorithms always count. |

A production block has 3 MB of verdicts, so a backlog of over 64 blocks is not counted in full. The trial spreads 64 points over its IDs, counts the blocks that they hit, and weights each by the inverse of its chance. If those blocks cannot fill the sample, it takes four times as many points, until it has counted all. The shares are then estimates, which are worse if stage one's pass rate differs widely between blocks. We rejected taking every nth event, since it could fall in step with a periodic pattern of the beam.

`TestASampleStandsForTheBacklog` compares the sample's loss with the backlog's for six shapes, and five of them failed before. It replaces a test that asked for equal shares. `TestBorrowedEventsCountOnlyForTheLinesThatNeedThem` shows the third bug.

The verdicts of the sampled blocks are now read twice, and the events come from scattered places in their segments. A trial on 48,000 parked events took about 2 s on two cores. We have not timed it on production blocks.

The same tester saw no answer in 130 s when payloads of both stages changed between blocks. Borrowed events came from several blocks at once, which probably had the workers set up again and again. Under a menu with payloads they are now read one block after another (`TestBlocksWhosePayloadsMayDifferAreNotMixed`), and that case takes 9 s.

**Still open.** The rare line itself is still tried on borrowed events. If its own cut needs the payload to fit, the move is refused wrongly (`TestBorrowedEventsCanRefuseAHarmlessMoveOfARareLine`). The trial cannot tell that from a payload which ruins the line, and rejections are final, so it refuses.

**What a trial cannot see.** A payload that is given after the move was never tried with it. And where payloads are the same, a loss that stays below half of the whole backlog passes, as documented.
