# A jump of one readout's counter in the last block invented a run

**Found by** the tester of the feeders. 200,000 IDs that belong to no collision were recorded, as a late run or in the run itself (`jump_in_the_last_block.py`).

**Cause.** The fill's end was worked out before its last boundary had outvoted anyone. And the readout compared its counter with the end only at the start of the last block, since it did not know whether that block was whole.

**Fix.** The vote finds the outvoted before it sets the end. The orders say whether a fill ended at a boundary, and a readout that was past the end's ID there owes nothing.

**Tests.** `TestAReadoutThatIsOutvotedAtTheLastBoundaryDoesNotSetTheEnd` and `TestACounterThatJumpedInTheLastBlockLeavesNothingToBuild`.

**Cost.** One optional field in the orders.

## Ends inside a block, and two readouts

**Found by** reading the first fix, and shown by the same script with `end` and `two`: the run had 200,000 invented IDs.

**Cause.** There was no vote inside a block, and a tie outvoted nobody.

**Fix.** Readouts that have ended vote on a mark inside the last block, both while its readout is still live and at the end. In a tie, a counter that gained a leap on the other within one block is outvoted. The ledger records whose ends were outvoted, so that those readouts keep nothing for a late run.

**Tests.** `TestAFillEndsWhereTheSoundCountersDo`, `TestACounterThatJumpsJustBeforeTheFeedersEndInventsNoID` and `TestAReadoutWhoseEndWasOutvotedLeavesNothingToBuild`.

**Cost.** An optional field in the dispatcher's report, the fill's record and the orders. If one counter of two stands still in the very block in which the beam more than doubles, the sound one is outvoted.

**What did not work.** Ending at the lower of two counters throws away the true events beside a counter that lags. Letting the majority refute any excess loses the one last event that only one readout has, which the protocol promises to keep.

**Still open.** A jump that looks like the other counter's lag keeps its IDs: one under 1,024, or with two readouts one under twice a block or in the first block with beam. So does one after the other feeders have ended. To drop those IDs would drop true events in the mirror case. `TestAJumpThatLooksLikeAnotherCountersLagInventsNoID` shows it.
