# A successor's boundary differed from the ledger's, and no block closed again

Where two readouts disagreed by one ID, a new dispatcher that heard only the other had every report refused.

**Found by** the tester of other systems' failures: the run could not end, and none could start.

**Cause.** A new dispatcher votes again from block 0, and the ledger refused a block that did not follow its last.

**Fix.** The ledger fits a reported block to its last one. A result whose sheet names another block than the ledger's counts in the ledger's.

**Test.** `TestASuccessorWithOtherBoundariesGoesOnFromTheLedgers` and `TestAResultWhoseSheetNamesAnotherBlockCountsInTheLedgers`.

**Cost.** The fill's record keeps one range for each such stretch of IDs.
