# A jump of one readout's counter in the last block invented a run

**Found by** the tester of the feeders. 200,000 IDs that belong to no collision were recorded, as a late run or in the run itself (`jump_in_the_last_block.py`).

**Cause.** The fill's end was worked out before its last boundary had outvoted anyone. And the readout compared its counter with the end only at the start of the last block, since it did not know whether that block was whole.

**Fix.** The vote finds the outvoted before it sets the end. The orders say whether a fill ended at a boundary, and a readout that was past the end's ID there owes nothing.

**Tests.** `TestAReadoutThatIsOutvotedAtTheLastBoundaryDoesNotSetTheEnd` and `TestACounterThatJumpedInTheLastBlockLeavesNothingToBuild`.

**Cost.** One optional field in the orders. There is no vote inside a block, so if feeders send `end` there, the run still has every ID of which any readout has a fragment. The same holds for two readouts that disagree, since neither is a majority.
