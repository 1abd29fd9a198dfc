# A store noted its ordinary folder as a mounted disk

Three stores started together on one machine. Their folders were later deleted, and two were formatted again as they should be. The third waited for a disk to be mounted.

**Found by** a full run of CI, in `TestOnlyTheOperatorsWordMakesASiteNewWhileAStoreIsSilent`. The failed test's folder had `"mounted":true` in that store's note.

**Cause.** `mountOf` asked for the mount of the folder of notes, which did not exist yet, and then checked that it did not exist. Another store made it between the two calls. That passed for a link that leads nowhere, whose mount is unknown and so differs from the store's.

**Fix.** The first call's error decides, and the second asks only whether the path is a link. `TestAPathKeepsItsMountWhileItsFolderIsBeingMade` failed within 100 tries before. The fix costs nothing.
