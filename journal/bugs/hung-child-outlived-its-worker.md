# A hung child process outlived its worker

Nine fitters that an algorithm had forked still spun 80 s after their release's last use.

**Found by** the tester of the releases.

**Cause.** Only the worker itself was killed.

**Fix.** Each worker gets a random mark, which its descendants inherit: its soft limit on file locks, which Linux does not enforce. When the worker has ended, the node kills every process with that mark. If the node itself dies, `kestrel up` or systemd ends them, as before.

**Test.** `TestWhatAWorkerHasStartedEndsWithIt`.

**Cost.** One pass over `/proc` for each worker that ends.

**What was dropped.** A forked worker can get a process group of its own only through `kestrel.h`, which stored releases have compiled in. Control groups and namespaces need privileges.

**What remains.** There is no mark under a finite hard limit on file locks, and code can shed its mark on purpose.
