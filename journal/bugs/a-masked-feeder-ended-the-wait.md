# A masked readout's feeder ended the wait for all the others

**Found by** the tester of the disks, on real processes.

**How it showed.** One readout was masked and fed, and the other feeders returned 36 s after the stop had given up. Half of the run's 3,000 events were never judged.

**Cause.** The IDs of any readout, even a masked one, started the 30 s after which an ended fill's tail was built.

**Fix.** The fill stays open for its feeders, and that timer is gone. A masked readout has no say in the standstill either. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestAStoppedFillsReadoutsAreToldThatTheyAreAwaited` and `TestFeedersThatReturnAfterTheStopHasReturnedCompleteTheRun`.
