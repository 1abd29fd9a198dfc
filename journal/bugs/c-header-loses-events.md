# The C header gives up its ring, and hides an oversized event

A driver on `kestrel_feeder.h` lost a whole outage of 13 s under a `readout_buffer` of 60 s, and an event of 9 MiB was filed as `incomplete` in a complete block.

**Found by** the second tester of the clients, with two scripts that were not kept. They were not rerun after the fix.

**Causes.** The header ended its program after 10 s without a readout, in a run too, and the ring ended with it. For an oversized event it wrote nothing, which reads as silent boards.

**Fix.** In a run it waits 31 minutes, which is more than half of the longest `readout_buffer`, unless the readout's folder is deleted. For an oversized event it writes a stand-in, as the Go package does.

**Test.** `TestTheCHeaderKeepsItsRingInARunAndShowsAnOversizedEvent`.

**Cost.** A driver whose readout is killed for good in a run lingers for that long.
