# A hung child process outlived its worker

Nine fitters that an algorithm had forked still spun 80 s after their release's last use.

**Found by** the tester of the releases.

**Cause.** Only the worker itself was killed.

**Fix.** Each worker gets a random mark, which its descendants inherit: its soft limit on file locks, which Linux does not enforce. When the worker has ended, the node kills every process with that mark. If the node itself dies, `kestrel up` or systemd ends them, as before.

**Test.** `TestWhatAWorkerHasStartedEndsWithIt`.

**Cost.** One pass over `/proc` for each worker that ends.

**What was dropped.** A forked worker can get a process group of its own only through `kestrel.h`, which stored releases have compiled in. Control groups and namespaces need privileges.

## Four ways to escape the mark

**Found by** reading. There was no mark under a finite hard limit on file locks. Code that raises all its soft limits, as some runtimes do, shed it. A program could fork before the node had marked it. And a child that forked and ended during the pass over `/proc` left a process that no listing had.

**Fix.** The mark goes into the first of three harmless limits whose hard value is unlimited, and the sandbox lets no code change those. The sandbox marks itself before the program begins. After each listing the node also visits every process number that has been given out since.

**Tests.** `TestAWorkerThatRaisesAllItsLimitsLeavesNoProcessBehind` and `TestAWorkerLeavesNoProcessBehindWhereLocksAreLimited`. The two races have no test.

**Cost.** A release's `setrlimit` fails for `RLIMIT_LOCKS`, `RLIMIT_RSS` and `RLIMIT_RTTIME`. A node with a hard limit on all three starts no worker, and says why. Code that a site lets run unconfined can still shed the mark, as it can do anything else.

## The node itself is killed

**Found by** the tester of the clients. Only the node knew the marks, so after a SIGKILL its workers died, but what they had started lived on. The same held for a killed `export` or `replay`.

**Fix.** The marks of one process share their upper 36 bits. A process that runs a release starts a second one, the sweeper, which waits for a pipe to close and then kills all that have those bits.

**Test.** `TestWhatAWorkerHasStartedEndsWithAKilledNode`.

**Cost.** One idle process beside each node or command that runs a release.

**What was dropped.** The kernel can send SIGKILL to a process group when a pipe closes, with no process to wait for that. But workers must stay in their node's group, by which rehearsals pause a node and count its processor time. Having the next node end what a dead one has left does nothing for commands.
