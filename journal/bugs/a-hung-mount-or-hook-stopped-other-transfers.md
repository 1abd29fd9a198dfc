# A hung mount or hook stopped other transfers (Z1)

**Found by** the tester of the readers and movers, and by a reading of the code for the hook. With the first destination's mount hung, a sound second one had 73 of 177 blocks after 80 s. A hook that hung for three runs kept a fourth from being copied.

**Cause.** To learn whether its folder had a block's only copy, a transfer called `stat` on the folder into which the block was freed. And an attempt that only waited for its hook kept one of a destination's three places.

**Fix.** A folder of tables never has an only copy, and does not ask. Otherwise another folder gets 5 s to answer while the caller's own does, and counts as a different one for as long as it hangs. An attempt that only waits for its hook makes room for one that has something to copy. It is also begun again if its own run gets a flag or a revision, and after a failed copy the hook gets one minute.

**Tests.** `TestAFolderThatHangsDelaysAnotherOnlyOnce`, `TestHungHooksKeepNoOtherRunFromBeingCopied` and `TestAHungHookKeepsNoFlagFromItsOwnRun`.

**Cost.** Calls of the hook can be interrupted and repeated while a backlog is copied. A second mount of the same folder is not recognised while it hangs.
