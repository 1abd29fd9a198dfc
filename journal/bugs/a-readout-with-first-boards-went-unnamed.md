# A readout with first boards went unnamed

**Found** by the tester of the limits, as a regression of [an earlier fix](chance-waits-named-a-sound-readout.md). If such a readout's port narrowed while prescales already acted early, `headroom_low` spoke of a readout machine without a name.

**Cause.** In two steps that machine sends the most, so builders with narrow ports wait longest for it too. Those waits therefore never counted against it.

**Fix.** A builder's own narrow port slows the rest of the fetch as well, and a readout's does not. On real processes, nine slices in ten had these figures:

| What is narrow | The wait's share of the fetch | The rest of the fetch |
|---|---|---|
| The farm's ports | 24 to 69% | 191 to 686 ms |
| The first readout's port | 97 to 100% | 0 to 10 ms |

So such a wait now counts if the other bytes came over five times as fast as the fetch as a whole (`othersWereQuick` in `planner/machines.go`). The machine's own bytes are estimated from its number of first boards. If the others send next to nothing, there is no evidence, and no name is given.

**On real processes,** with six readouts, the farm's ports were narrowed for 8 s, and then readout-0's. It was named in 0 of 20 looks before, and in 16 of 21 and 16 of 19 now. The looks that missed it were the first. With the farm's ports left narrow, none of 40 looks named a readout.

**Test.** `TestTheMachineWithTheFirstBoardsIsNamedUnderEarlyPrescalesIfTheOthersAreQuick` replaces the expected failure, whose results had neither bytes nor a time of fetching.

**Cost.** None was seen.
