# Spilled events that waited left no room for a second outage

Two outages each took 65% of the spill, 12 s apart. The second lost 4,556 events, where `97425caf` emptied the spill by prescaling and lost none.

**Found by** the tester of the floor, on real processes, in one run of each program.

**Cause.** [Spilled events wait](../the-buffers-floor.md) for room in the buffer until the spill is 90% full, so that an outage sheds nothing. The spill's room is then missing for the next outage.

**Still open.** Ending the wait at 25% of the spill passed the same case on the dispatcher's rig. But an outage that takes half of the spill then dropped 4.7 s of the low-priority stream, and failed `TestSpilledEventsDoNotWaitInASpillThatIsNearlyFull`. The two promises conflict, and one must be chosen. `TestOpenBugSpilledEventsThatWaitLeaveNoRoomForASecondOutage` shows the bug.
