# A stop gave up on a restarted readout's feeder

One readout restarted while its feeder was out of reach. The feeder came back 38 s after the stop with all its events, but about 1,400 of 2,000 were already `incomplete` for good.

**Found by** the tester who followed earlier leads.

**Cause.** A restarted readout with no feeder ends a stopped fill after 30 s, because boards often stay off after a power cut. That is harmless only if no readout has the later events, since they can then go into the tail.

**Fix.** The readout goes on waiting if the dispatcher has the stop's boundary from other readouts. Each call already says which boundary the dispatcher has, so no format changes.

**Test.** `TestAStopWaitsForAnUnfedReadoutOnlyIfOtherFeedersHaveReachedIt`.

**Cost.** If only some readouts' boards stay off, the stop needs a mask or `run stop --force`, as it does without a restart.
