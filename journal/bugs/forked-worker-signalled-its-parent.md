# A forked worker could signal its parent, and not itself

`raise(SIGABRT)` returned with `EPERM`, so 10 of 10 events on which an algorithm aborted were rejected, and not saved to `debug`.

**Found by** the tester of the releases.

**Cause.** The seccomp filter had the first process's ID built in, and forks inherit the filter.

**Fix.** A second filter refers `kill`, `tgkill` and `tkill` to the node, which allows a call only if its target is the caller's own process. Inside a container that has a seccomp listener of its own, Linux allows no second one. The old filter is used there, and the program is not forked. That case has not been run.

**Test.** `TestEveryWorkerMaySignalItselfAndNothingElse`.

**Cost.** Each signal that a release sends takes a round trip to the node. The node has one more thread for each program that it starts. A stored release that used `raise` in a forked worker now replays such events as `debug`.

**What was dropped.** Landlock's scope for signals needs Linux 6.12, and a new domain in each fork. That needs a change of `kestrel.h`, which stored releases would lack.
