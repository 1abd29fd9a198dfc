# A stop that waited for a feeder did not say so

A readout was dead, and a spare without cables had its place. The stop rightly waited. But after 30 s the alarm `feeder_stalled` went away, and only `readout_awaited` and `block_stalled` were left.

**Found by** the second tester of the live path.

**Cause.** A readout keeps quiet while it holds a finished fill for feeders that may never come. It took every refusal to end a fill for that case, although it is also refused while the whole site waits for it.

**Fix.** `MayEndUnfed` says which of the two holds.

**Test.** `TestASpareThatStoodByWaitsForItsFeederAtAStop` now checks the gauge behind the alarm, and failed before. In the tester's script the alarm now stays.

**Cost.** None.
