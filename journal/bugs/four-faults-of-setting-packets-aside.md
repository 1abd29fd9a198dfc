# Four faults of setting packets aside

**Found by** the tester of [that fix](../setting-packets-aside.md), with `lag.py`. All but the second were regressions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a hung disk, a feeder's pause of 1.3 s made all beam dead time until the disk returned | The packets stayed pinned in their ring during the write | They are first copied to the heap, at most 32 MiB at a time | `TestACopyThatHangsHoldsUpNoRing` |
| A prompt TCP feeder with a ring of the documented size lost 5,520 events' fragments | Nothing was set aside until the readout's own memory was 45% full, which is sized for all boards | A TCP packet also counts by its age | `TestALightFeedersPacketsAreSetAsideByTheirAge` |
| A restart during a lag made 6,049 events dead time | The new process took the gap before the ring's first packet for an overload | Only a gap after a feeder's first packet can be dead time | `TestEventsThatWereSetAsideAreNoDeadTimeAfterARestart` |
| A mask of the hung feeder did not end the wait | The head never reached the mask's first ID | The newest mask counts at once | `TestAMaskEndsTheWaitForALaggingFeeder` |

**Cost.** During a lag, the prompt feeders' data is copied once more in memory.

**Still open.** A restart loses what is set aside, so those events lack the prompt feeders' boards, where they used to lack only the lagging one's (`TestOpenBugARestartLosesThePacketsThatAreSetAside`). The cure is to name the files, with each packet's head, and to put them back in the lane when its feeder joins. That has not been tried. We kept the fix, because this takes two faults and the old loss took one.
