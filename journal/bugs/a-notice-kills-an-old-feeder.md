# A notice ended feeders that did not know it

A feeder that followed the last release's protocol took the new message `notice` for a status, so one oversized event or wrong mark cost the rest of its run.

**Found by** the scripts of the tester of feeders, whose feeder is of that kind.

**Cause.** The readout sent notices to every feeder.

**Fix.** A feeder asks for them with a flag in its `hello`. Package `feeder` and the C header do.

**Test.** `TestAnEventThatIsTooLargeIsDeadTimeAndCostsNoOther`, whose feeders of version 1 get none.

**Cost.** Other feeders hear only of refusals. What is passed over is in the readout's log and alarms.
