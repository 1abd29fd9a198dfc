# A revised block was good without a check

**Found by** the tester of the record, at `52283076`. Returning feeders made 180 dead blocks whole. A board had been stuck in all of them, and all were good.

**Cause.** Control read each block once. A block of dead time had nothing to check, and nothing brought the check back when a result filled it.

**Fix.** The fill's record lists the events that a block gains after it was read, and the block is unchecked until those have been read too. Site version 3 has no such list, so there the block stays unchecked. [The design](../good-only-on-evidence.md) has the reasons.

**Tests.** `TestABlockThatGainsEventsIsUncheckedUntilTheyAreRead` in the ledger, and `TestBlocksThatGainTheirEventsAfterTheFillAreCheckedThen`. The former failed at first for a gain during the reading, because a drained run was filed at once and its blocks' ranges were gone. Blocks are now filed only once they are read.

**Cost.** The run's later blocks are unchecked too, for the second or two that the second reading takes. Filing waits about as long.
