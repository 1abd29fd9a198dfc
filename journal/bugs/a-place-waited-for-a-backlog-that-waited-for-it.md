# A place waited for a backlog that waited for the place

A feeder was pointed at the repaired machine while the farm was down. When the farm returned, nothing was built, and the place never followed the feeder. After 50 s, 19,061 events were incomplete, where `52283076` lost 2,573 by moving the place at once.

**Found by** the tester of [the fix](a-place-left-its-backlog.md) that caused it.

**Cause.** That fix keeps a place with its holder until the backlog is built. But slices of live events waited for the holder's feeder and took all the builders' credit, and spilled events get only what is left. Had the readout been given up, all spilled events would have waited for it too, even those that it holds.

**Fix.** While a readout holds a backlog and its marks stand still, no slice is given out past its last mark. Once it is given up, only the spilled events that it lacks wait for it.

**What failed.** We first mended only the second cause, which the tester had named, and the tester's script still stalled. Its alarms showed that the readout was awaited, and not given up. That first part also renewed its bound only at each tick. So a readout that was skipped between two ticks spoiled 455 spilled events, as the script of [an earlier bug](a-restart-spoiled-the-old-spill.md) showed. The bound now changes together with what the readout is asked for.

**Tests.** `TestNoSliceWaitsForAFeederWhileItsReadoutHoldsABacklog` and `TestTheBacklogThatASkippedReadoutHoldsIsBuiltWhileLaterEventsWaitForIt`. No new tester has tried this fix.

**Cost.** The slices in flight are recalled once when the marks stop.
