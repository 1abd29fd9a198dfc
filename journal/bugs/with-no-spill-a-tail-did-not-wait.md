# With no spill, a tail did not wait for the other feeders

A stopped run was cut short, on a site with no spill. One feeder returned, and the others 3 s later. All 2,650 events that they held were `incomplete`, although 30 s are promised.

**Found by** the tester of the clients.

**Cause.** With no spill, a readout that has ended the fill waits for the others until its oldest event is 30 s old. A returning feeder's events are older than that when they arrive.

**Fix.** If feeders bring events that are already old, the 30 s count from then.

**Test.** `TestWithNoSpillAReturnedFeedersEventsWaitForTheOtherFeeders` failed before. It also checks that the wait still ends.

**Cost.** None.

**What remained.** A tail did not wait for a readout whose boards had since been masked, and a dispatcher that took over during the wait gave up at once. [Both are now fixed](../unknown-is-not-unfed.md).
