# Part of a burst of huge events over TCP was dead time

**Found by** the tester of the feeders (`spilled_burst_is_never_built.py alone`). Two tries lost 74 and 2,921 events, though the feeder could wait and the spill had room.

**Cause.** A feeder counted as able to wait only while its marks gained on the clock. In a burst they lose, so the readout reported full memory, and the dispatcher named dead time. Also, a packet was dropped if the only memory in use was of released events that a read still held.

**Fix.** Data that comes over twice as fast, by beam time, as memory is made for counts as a backlog. A feeder also waits for reads.

**Tests.** `TestAFeederThatWaitsIsHeldBackInABurst` and `TestAFeederWaitsForMemoryThatAReadStillHolds`.

**Cost.** A TCP feeder that sends over twice the site's rate for good is held to the speed of the spill and the farm, until the spill is full. If it cannot keep its events, it drops them itself.
