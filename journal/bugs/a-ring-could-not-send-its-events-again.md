# Events that were held for feeders lost what rings had brought

**Found by** the tester of the record, on real processes.

**How it showed.** Two readouts had spilled 5 s of beam from their rings when a stop gave up on all feeders. All 2,004 held events were incomplete after the feeders' return.

**Cause.** Building those events released them, which emptied the spills. A feeder on TCP can send them again, but a ring has been reused.

**Fix.** Nothing is built or released until the feeders are back or are given up for good. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestEventsThatOnlySomeReadoutsHadSpilledAreBuiltWholeOnceTheFeedersReturn`. The simulation's checker no longer excuses a released event that is shown as dead time for its feeders' sake.
