# Two processes seemed to be one that kept restarting (U5)

**Found by** the fixers, when a replaced control machine booted beside its successor. `node_restarting` was raised, although neither process had restarted.

**Cause.** Both send heartbeats under one name, and the monitor counted every change of sender as a restart.

**Fix.** Each restart records which process ended. If that process is heard again, the restart is taken back.

**Test.** `TestTwoProcessesUnderOneNameAreNotANodeThatKeepsRestarting`, which also demands the alarm for real restarts.

**Cost.** None.
