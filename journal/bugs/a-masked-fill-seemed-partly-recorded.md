# A fill under a mask seemed partly recorded

A fill that began with a board masked showed 6.72% as recorded in its first seconds, where the truth was 0% (U5).

**Found by** the tester of the control room.

**Cause.** The number of collisions is estimated up to the present, but masked events were counted only once the farm had built and reported them. The difference passed for recorded.

**Fix.** While a mask is in force, the run's loss is at least the IDs that its record puts under a mask, with the collisions since. What the nodes have yet to report is shown as not yet counted.

**Test.** `TestEventsUnderAMaskAreNotCalledRecordedBeforeTheNodesReportThem` gave 7.7% without the fix.

**Cost.** None.
