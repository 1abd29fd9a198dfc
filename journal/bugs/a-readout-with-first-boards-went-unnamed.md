# A readout with first boards went unnamed

**Found** by the tester of the limits, as a regression of [an earlier fix](chance-waits-named-a-sound-readout.md). If such a readout's port narrowed while prescales already acted early, `headroom_low` spoke of a readout machine without a name.

**Cause.** In two steps that machine sends the most, so builders with narrow ports wait longest for it too. Those waits therefore never counted against it.

**An attempt, which was undone.** A builder's own narrow port slows the rest of the fetch as well, and a readout's does not. On real processes, nine slices in ten had these figures:

| What is narrow | The wait's share of the fetch | The rest of the fetch |
|---|---|---|
| The farm's ports | 24 to 69% | 191 to 686 ms |
| The first readout's port | 97 to 100% | 0 to 10 ms |

So such a wait was counted if the other bytes came over five times as fast as the fetch as a whole, in the commit "Name a readout with first boards whose port narrows under early prescales". The machine's own bytes are estimated from its number of first boards. If the others send next to nothing, there is no evidence, and no name is given.

**On real processes,** with six readouts, the farm's ports were narrowed for 8 s, and then readout-0's. It was named in 0 of 20 looks before, and in 16 of 21 and 16 of 19 with that rule. The looks that missed it were the first. With the farm's ports left narrow, none of 40 looks named a readout.

**Why it failed.** A short farm then got [smaller slices](narrow-farm-ports-got-large-slices.md). With both changes, narrow farm ports got readout-0 blamed in 21 of 30 looks and 10 of 31, and a third run named readout-2 once. A small slice's second step probably fits in the port's burst, and so seems quick. A floor on the other bytes might cure that, and was not tried. The smaller slices save beam, so they were kept.

**Still open.** `TestOpenBugTheMachineWithTheFirstBoardsIsNotNamedUnderEarlyPrescales` shows it.
