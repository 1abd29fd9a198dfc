# A long block hid lost samples

**Found by** the tester of decisions and flags, at `52283076`. Blocks lasted 20 s, and the farm restarted while control was down. The samples of 13 s were lost, a board was stuck for 10 s of those, and the block was good.

**Cause.** Control counted only whole blocks that had no sample at all.

**Fix.** Each record of samples names the event IDs from which it was drawn, and whether it had every board. Control measures each stretch of built events that no such record covers, within blocks and across them. [The design](../good-only-on-evidence.md) has the reasons.

**Tests.** `TestSamplesThatAreLostWithinALongBlockLeaveItUnchecked`, `TestABoardThatNoSampleHasLeavesItsBlocksUnchecked` and `TestAGapInTheBeamIsNoLossOfSamples`.

**Cost.** A block's samples are in memory alone until it has ended. So a long block stays unchecked if every farm node and then the leader die within it, where it used to pass unseen.
