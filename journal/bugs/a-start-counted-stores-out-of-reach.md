# `run start` counted stores that the farm could not reach

**Found by** reading, after [the same mistake in `ok-to-stop`](ok-to-stop-counted-a-rack-out-of-reach.md).

**Cause.** A store counted if control heard it.

**Fix.** A store that no farm node reaches does not count, and nor does a farm node that reaches only one rack. The refusal names them. `--partial` starts all the same.

**Test.** `TestAStartCountsOnlyTheStoresThatTheFarmReaches`.

**Cost.** After a cut has healed, a start can wait until the farm nodes' open requests are answered.

**What it does not cover.** Builders ask the stores only under beam, so a cut that begins between fills is not known at the next start. That loses no event which a refusal would have kept: the beam spills or is counted as dead time, with an alarm, where a refused start would record nothing.

**Since then,** [one view of the nodes](../one-view-of-the-nodes.md) has closed that gap.
