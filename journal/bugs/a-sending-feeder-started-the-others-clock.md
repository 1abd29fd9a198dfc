# A feeder that was still sending started the other feeders' 30 s

**Found by** the tester of the disks, on real processes.

**How it showed.** After a restart of all readouts and a stop, the first feeder needed 40 s for its backlog, and the others returned 36 s after it. Up to 18,426 of 21,000 events were incomplete.

**Cause.** The dispatcher began a wait of 30 s at the first ID that came, but counted a feeder as back only once it had reached the stop.

**Fix.** The fill stays open for its feeders, and that timer is gone. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestFeedersThatReturnAfterTheStopHasReturnedCompleteTheRun` and `TestEventsAreWholeThoughTheirFeedersReturnFarApart`.
