# A hung mount held up the report of a loss

**Found by** the tester of [an earlier fix](a-failed-look-counted-as-a-loss.md#what-its-tester-found). On real processes, a mover missed a file, and its second look hung. No alarm came, the turn passed on, and the other mover freed 98 more blocks within 47 s.

**Cause.** Nothing interrupts a system call that waits for a mount. The second look could hang, and so could the rest of the check that had missed the file, or a look at another destination for which the check waited.

**Fix.**

- A look at a folder now returns when its context ends, as one at a bucket does. Its system call stays behind in a goroutine.
- Once a file has been missed, 15 s without an answer end the check, which returns what it has found. Another 15 s of silence let the suspicion stand. The silence is counted in steps, so a pause of the mover does not pass for it, and each MiB that is read counts as an answer.
- A mover does not offer its turn to another while it suspects a loss.

In the same scene the alarm came after 16 s, and no block was freed.

**Not chosen.** Control could be told of each suspicion. That needs a new message, and freeing would then rest without an alarm for as long as the mount hangs. A limit on the whole second look would make a loss of a large file on a slow link.

**Tests.** `TestAMountThatHangsDoesNotHoldUpTheReportOfALoss`, `TestAMountThatIsOnlySlowStillClearsASuspicion`, `TestAMoverKeepsItsTurnWhileItSuspectsALoss` and `TestALookAtAHungFolderEndsWithItsContext`.

**Cost.** Each look at a folder starts a goroutine. A mount that is away for a moment and then hangs for 15 s now needs `transfer trust`. A suspicion is still only in its mover's memory, so one that is killed in those seconds leaves the file to its successor's checks.
