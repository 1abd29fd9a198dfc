# A stop waited only 30 s for a readout's second feeder

**Found by** the tester of the disks, on real processes.

**How it showed.** One of a readout's two feeders returned 36 s after all the others. Half of the run's 3,000 events were incomplete, with room to spare.

**Cause.** The merger goes on without a silent feeder after 30 s, so that blocks end under beam. It did so after a stop too.

**Fix.** After a stop, only a mask, a forced stop or a lack of room ends that wait. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestAStopWaitsForAReadoutsSecondFeeder` and `TestAMaskOrAForcedStopEndsTheWaitForAReadoutsSecondFeeder`.
