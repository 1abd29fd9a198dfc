# Followers gave up when both stores of a block were away

`export --follow` exited at once, and `transfer --follow` after eight blocks, so an unattended `--free` stopped freeing.

**Found by** the testers of the readers and of the decisions. `followers_and_rivals.py` shows it.

**Cause.** They waited only for control, and the export not even for a control whose mirrors had stalled.

**Fix.** Both wait for any store or control that does not answer (`archive.Away`), and say so. The transfer goes on with other blocks meanwhile. A block that is written off ends the wait.

**Tests.** `TestAFollowingExportWaitsForStoresThatAreAway`, `TestAFollowingTransferWaitsForStoresThatAreAway`.

**Cost.** None.
