# A drain missed a control node that had just moved

`control-0` had moved onto a farm machine, and `control-1` was down. `node drain --host` agreed to stop that machine, and control lost its majority.

**Found by** the tester of the operator's tools, in 2 runs of 2.

**Cause.** A host or rack was matched against the leader's site file, which is outdated until the leader itself restarts.

**Fix.** A control node is also chosen by the host and rack that its heartbeat gives. `status` and `upgrade check` go by the leader's file until the move is finished.

**Test.** `TestAControlNodeIsChosenWhereItHasMovedTo`, which failed without the fix.

**Cost.** During a move, the node counts on both machines.
