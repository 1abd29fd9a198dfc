# A second `recover --lose-data` acted, and said "Nothing to do"

The command gave up waiting for further disks, and so had a lost run taken back. It said that it had done nothing, and the history did not name who gave it.

**Found by** the tester of the fixes to recovery.

**Cause.** That step recorded nothing, and the command judges by the history whether it has acted.

**Fix.** The step is recorded. At first the answer still listed the run as lost, since the run came back a moment later. The command now waits while a returned mirror is being read or taken from, and the same test demands that.

**Test.** `TestABacklogIsTakenBackOnlyFromTheLastMirrorOfItsHistory` now demands the change, and failed without the fix.

**Cost.** None.
