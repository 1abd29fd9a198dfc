# A hung mount or hook stopped other transfers (Z1)

**Found by** the tester of the readers and movers, and by a reading of the code for the hook. With the first destination's mount hung, a sound second one had 73 of 177 blocks after 80 s. A hook that hung for three runs kept a fourth from being copied.

**Cause.** To learn whether its folder had a block's only copy, a transfer called `stat` on the folder into which the block was freed. And an attempt that only waited for its hook kept one of a destination's three places.

**Fix.** A folder of tables never has an only copy, and does not ask. Otherwise another folder gets 5 s to answer while the caller's own does, and counts as a different one for as long as it hangs. An attempt that only waits for its hook makes room for one that has something to copy. It is also begun again if its own run gets a flag or a revision, and after a failed copy the hook gets one minute.

**Tests.** `TestAFolderThatHangsDelaysAnotherOnlyOnce`, `TestHungHooksKeepNoOtherRunFromBeingCopied` and `TestAHungHookKeepsNoFlagFromItsOwnRun`.

**Cost.** Calls of the hook can be interrupted and repeated while a backlog is copied. A second mount of the same folder is not recognised while it hangs.

## What its tester found

- **Runs pushed each other out, and killed a sound hook's calls.** With a hook of 5 s and three runs that awaited it, the live run's hook was begun 59 times in 40 s and never finished. An attempt whose hook has work is no longer idle, and the newest run, which starts in any case, pushes out only idle ones. `TestAnAttemptWhoseHookIsAtWorkYieldsOnlyToOneWithSomethingToCopy` holds the first rule, and the tester's script both.
- **A hung mover kept an old turn far beyond 30 s.** This bug was old. Its patience was twice its longest wait, which included the wait under way. Only waits that have ended count now (`TestAWaitThatIsUnderWayAddsNothingToAMoversPatience`).
