# A resumed export deleted the only copy of a block that a recovery had cut short

**Found by** the tester of the operator's tools, with `operator4/export_deletes_a_lost_block.py`.

**Cause.** An outdated file was spared only if the ledger knew of a loss in its block. After `recover --lose-data` it does not.

**Fix.** It is also kept, as `*.outdated`, if it records more decided or saved events in a block than the new file.

**Test.** `TestAFileThatHasMoreThanItsReplacementIsKept`.

**Cost.** An export that resumes reads its outdated files too.
