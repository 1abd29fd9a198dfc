# A feeder that reached a standby spare between runs stayed there

**Found by** reading, with the fix for the same fault in a run. After a readout's restart of 0.2 s, every event of the next run was `incomplete` (`feeder_waits_at_a_standby.py`).

**Cause.** Between runs a feeder expects no welcome, so it could not tell a spare that stands by from the readout.

**Fix.** A readout that control refuses, and that holds no run, hangs up on its TCP feeders after a second. They then try their addresses again. That mends feeders that do not use the package too.

**Test.** `TestAReadoutThatControlRefusesSendsItsFeedersAway`.

**Cost.** A feeder that is pointed at a spare ahead of time connects again every second or two, until the spare has the place.
