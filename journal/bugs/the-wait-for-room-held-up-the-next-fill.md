# The wait of spilled events for room held up the next fill

**Found by** the tester of the ladder's floor, before any release had the wait. Stage two was behind at a fill's end, and the farm was down for 3 s just before the stop. `run stop` did not return, and `run start` was refused for 45 s, where it had taken 3.2 s. The spills were 1% full.

**Cause.** Spilled events [wait for room in the buffer](../the-buffers-floor.md#spilled-events) for as long as it keeps emptying, and a fill ended only once they were built. So the next fill waited for stage two.

**Fix.** The dispatcher already told the ledger when only spilled events were left, and now adds whether they wait for room. The ledger treats that as it does a standstill of the feeders. The stop returns, and a start leaves the backlog in the spills, without the 20 s that it gives the farm otherwise. If no start comes, the events are built in their own fill.

**Rejected on paper.**

- Ending the wait with the beam sheds the events of an outage that the spill has covered, which is Y4 again. A time limit sheds some of them, and costs some beam too.
- Letting a start end the wait does not help a run control that waits for the stop to return first, as the manual tells it to.

**Tests.** `TestEventsThatAwaitRoomHoldUpNeitherTheStopNorTheNextStart` fails without either half of the ledger's rule. `TestWithNoStartEventsAwaitRoomInTheirOwnFill` guards the wait itself. In the tester's case on real processes, the next fill began 3.0 and 3.4 s after the stop.

**Cost.** A backlog that is left behind is built only once no fill is open. Until then its run is not done, its events are on one disk each, and it takes up room in the spills. A run's record and the report of blocks each have a new key.
