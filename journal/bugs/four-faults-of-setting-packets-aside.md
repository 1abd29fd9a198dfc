# Four faults of setting packets aside

**Found by** the tester of [that fix](../setting-packets-aside.md), with `lag.py`. All but the second were regressions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a hung disk, a feeder's pause of 1.3 s made all beam dead time until the disk returned | The packets stayed pinned in their ring during the write | They are first copied to the heap, at most 32 MiB at a time | `TestACopyThatHangsHoldsUpNoRing` |
| A prompt TCP feeder with a ring of the documented size lost 5,520 events' fragments | Nothing was set aside until the readout's own memory was 45% full, which is sized for all boards | A TCP packet also counts by its age | `TestALightFeedersPacketsAreSetAsideByTheirAge` |
| A restart during a lag made 6,049 events dead time | The new process took the gap before the ring's first packet for an overload | Only a gap after a feeder's first packet can be dead time | `TestEventsThatWereSetAsideAreNoDeadTimeAfterARestart` |
| A mask of the hung feeder did not end the wait | The head never reached the mask's first ID | The newest mask counts at once | `TestAMaskEndsTheWaitForALaggingFeeder` |

**Cost.** During a lag, the prompt feeders' data is copied once more in memory.

## The packets themselves

With the third fix, those events were judged, but lacked the prompt feeders' boards, where they used to lack only the lagging one's. So a ring's files now have names in the fill's folder, and hold whole packets. The next process gives them to the lane as marks cover them (`TestARestartKeepsARingsPacketsThatAreSetAside`). They are still not synced. A checksum would mean reading up to 30 s of beam at the start, so the name has the kernel's boot ID instead. The previous program ignores the files, and deletes them with the fill.

## A fifth, and the end of it

A stop during a lag made up to 1,171 events dead time. The prompt ring filled with events from after the stop, and the copies reported that as a lack of memory. Calling the readout paced in that state left all 7,500 events whole, in two runs.

A TCP feeder's packets were still lost in a restart, and after a reconnection of several lanes. So setting aside [was undone](../setting-packets-aside.md#why-it-was-undone), with all the fixes and tests that are named here.
