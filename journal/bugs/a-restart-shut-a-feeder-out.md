# A restart just as the stop gave up shut a feeder out

**Found by** the tester of the disks, on real processes.

**How it showed.** A readout was restarted as the run was cut short. Its feeder was told that the fill had ended, and half of the run's 3,000 events were incomplete.

**Cause.** The readout knew only in memory that the end was to be taken back.

**Fix.** No end is taken back any more. A readout that had reached the stop also waits for its feeder after a restart, unless it lacks nothing. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestAnyNodeMayFailAsTheStopReturnsWithoutTheFeeders` and `TestAReadoutThatRestartsAfterTheStopWaitsUntilItsLastEventsAreBackOrReleased`.
