# A readout with a new disk ended the wait for the feeders

**Found by** the tester of the disks, on real processes. The tester of the record later found the same with a spare.

**How it showed.** A readout was restarted on an empty disk after the stop had given up. Half of the run's 3,000 events were incomplete, although all feeders returned.

**Cause.** Only the readout's own state file said that an ended fill still awaited its feeders.

**Fix.** The fill stays open in control's orders, which a new disk gets too. A readout that no feeder has joined waits like any other. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestAStopWaitsForTheFirstFeederUntilItIsOrderedNotTo` and `TestASpareThatStoodByWaitsForItsFeederAtAStop`.
