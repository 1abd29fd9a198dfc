# A leader that had been held up blamed the stores

Just after the disk of control's leader had hung, readers failed with "the newest records are not on stores in two racks yet". The stores were sound.

**Found by** the tester of the core, with `--parts disks,callers` and seed 4115 of `faults/found/record4` (in commit `f2fe9f4`).

**Cause.** The mirrors count as stalled after 3 s without progress. But a store gets its next records only in a reply, and replies wait for the leader's commit. So the leader's own hang used up the time. A pause of its process did the same.

**Fix.** Time in which the leader is held up does not count: all but the first second of a commit, and any gap of over a second between two ticks (`noteTime` in `term.go`).

**Test.** `TestTheMirrorsAreNotBlamedForTheTimeInWhichTheLeaderWasHeldUp`. `TestAnAnswerIsMadeAfreshOnceTheMirrorsStallUnlessItIsWithdrawn` let its minute pass in one tick, which now is a pause, and so ticks through it.
On real processes, with control's disk frozen five times for 4 s, 2 of 30 calls for the newest blocks failed before the fix, and none after it. A pause of the process showed nothing there.

**Cost.** If the stores are really down as well, that is said up to 3 s later.
