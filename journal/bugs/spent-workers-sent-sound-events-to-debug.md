# Workers that had leaked their memory sent sound events to debug

An algorithm caught its failed allocation and called `kestrel_fail`. About 2,900 of 3,899 parked events went to `debug`, and `replay` failed.

**Found by** the tester of the releases.

**Cause.** A reported failure was tried again in long-lived workers, so two spent workers confirmed each other.

**Fix.** Stage two's trials, `replay` and `export` repeat a reported failure in a fresh worker, as they do a crash. A worker with 8 failures is replaced once it has lived 20 times as long as its replacement takes, and a pool replaces only one at a time.

**Test.** `TestAFailureCountsOnlyInAFreshWorker` and `TestAWorkerThatKeepsFailingIsReplaced`.

**Cost.** Each real failure costs a new worker on each of two nodes. That is milliseconds if the program can be forked, and a whole set-up if not.

**What failed.** With a new process for every panic, `TestBrokenLineCostsOnlyItself` did not drain: each took 0.1 s. So if a program cannot be forked, and fresh workers have repeated 8 failures of a menu without exception, one worker now takes 32 events. One failure that is not repeated ends that for the menu.

**What remains.** If such a program fails on nearly all events, and one failure spoils its worker, a sound event can still go to `debug`. By reading, the failures of workers that are spent on several nodes at once still count toward switching off a low-priority or `switchable` line. That switch is recorded, and raises an alarm.
