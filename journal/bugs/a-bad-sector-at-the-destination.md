# A file with an unreadable sector at the destination was never copied again

Every `transfer --free` of its run failed, although the stores had the block.

**Found by** the tester of the operator's tools, with `operator4/bad_sector_is_never_copied_again.py`.

**Cause.** Only a wrong checksum or a missing file counted as a loss.

**Fix.** So does a read that the disk fails, if the block can be copied again. A last copy stays listed, since the error may pass.

**Test.** `TestAnUnreadableFileIsCopiedAgainUnlessItIsTheLastCopy`.
