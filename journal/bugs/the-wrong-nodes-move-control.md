# A masked readout moved control, and the last farm nodes did not

Control's leader handed over for a readout that no event needed, and not for the only live nodes of a farm that was mostly dead.

**Found by** the tester of the core under load, by reading. A unit test then showed both; they were not run on processes.

**Cause.** The rule for [handing over](a-leader-that-nodes-could-not-reach-led-for-ever.md) counted every present node, masked or dead. A masked readout could so cause an election again and again. With over half of the farm dead, stage two stopped if the rest reached only a follower.

**Fix.** A wholly masked readout does not count, and the half is of the farm nodes that the leader or that follower hears.

**Test.** Two cases of `TestALeaderHandsOverOnlyToAFollowerThatNeededNodesReachInsteadOfIt`.

**Cost.** A masked readout that reaches only a follower is shown as silent until it is unmasked. So are fewer than half of the live farm nodes, which then do no stage two.
