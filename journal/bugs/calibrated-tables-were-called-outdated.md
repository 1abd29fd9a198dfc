# Every table of a calibrated run was called outdated

Straight after an export, `lumi --exported` failed, and a second export wrote every file again.

**Found by** the tester of the movers.

**Cause.** A table's record counts stage one's rejections under stage two's version, and the ledger's record keeps them apart.

**Fix.** The one function that identifies a block's results adds those counts up, whichever record it is given.

**Test.** `TestATableOfACalibratedBlockIsCurrentOnlyUnderItsOwnPayloads`.

**Cost.** None.
