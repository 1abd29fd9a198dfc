# A mask began far ahead after a takeover

A new dispatcher that caught up on a long fill reported the fill's past as its present rate, and kept the stages of catching up as marks.

**Found by** the testers of clients' records and of other systems' failures: a mask began 57 s ahead. In the second round the first also saw a mask that began on time recorded as late.

**Cause.** The rate was IDs over clock time, and the ledger takes the higher of that and its own. A mask's time was turned into an ID between two stages that were 4,096 blocks apart.

**Fix.** The rate counts IDs over beam time where that is longer. Stages of catching up are not kept as marks.

**Test.** `TestTheRateDoesNotCountMarksThatCatchUpAsBeam` and `TestASuccessorThatCatchesUpInStagesMovesNoMask`.

**Cost.** `beam_rate` shows a backlog at the beam's rate, not at the rate at which it arrives.
