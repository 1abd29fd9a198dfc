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

## What remains: the node itself is killed

**Found by** the tester of the clients. Only the node knows the marks, so after a SIGKILL its workers die, but what they have started lives on. The same holds for a killed `export` or `replay`. Under `kestrel up` or systemd, the supervisor should end the whole group. `TestOpenBugWhatAWorkerHasStartedOutlivesAKilledNode` shows it.

Two cures were considered, and neither has been tried. A mark could name its node's process, so that the next node ends what a dead one has left, though a mistake there would kill another node's workers. Or each node could keep a second process that does nothing but wait for its death.
