# An inherited stack limit changed decisions

An algorithm needed 12 MB of stack. A farm under `ulimit -s unlimited` saved 19 events, which all replayed as `debug` under 8 MB.

**Found by** the tester of the releases.

**Cause.** The sandbox passed on its caller's resource limits.

**Fix.** The sandbox lifts the soft limits. The program starts with a stack limit of 8 MiB, from which the C library sizes new threads, and its main thread then gets 64 MiB. Where a hard limit forbids that room, workers still run, but an event that fails there gets an error that names the limit, and no decision.

**Test.** `TestInheritedLimitsChangeNoDecision`.

**Cost.** A program that needs more stack must call `setrlimit` itself. If every farm node has a low hard limit, failing events wait until it is lifted. No format changes.

**What was dropped.** A key in the manifest would not have covered stored releases. Refusing every release under a hard limit would have refused ordinary exports in batch slots. A large limit from the start would have given each thread that much, which counts toward `limits.memory`.
