# A readout with a slow disk let its feeders drop events that no readout had recorded

**Found by** the review of the known bugs, by reading.

**Cause.** Once a write of its journal had failed or taken 0.25 s, a readout told its feeders of each release at once. The other readouts [record a release](../readouts-bear-witness.md) up to 0.5 s later. After a power cut in between, and old disks in two racks, the event was built again without this readout's boards.

**Fix.** Such a readout now tells of a release only 0.75 s after it. Every readout with a sound disk has recorded it by then, and one witness is enough. That does not help a site's only readout, or one whose peers are all paused or cut off.

**Test.** `TestAReadoutWithASickDiskLeavesTheOthersTimeToBearWitness`.

**Cost.** While a readout's disk is sick, its feeders keep 0.75 s more of beam. Each release reads the clock once more.

**What no fix can cover.** The lesser verdict can still stand if no readout's disk that is in use has the record. Take two histories that end in a power cut. In one, the event was stored whole, and both stores and all readouts then come back with disks from just before that. In the other it was never built. Every byte is the same in both, and the second must end as `incomplete`, since a fragment survives and blocks must complete. So the first ends that way too. No waiting before the cut changes this, because the old disks undo whatever was written.

If all readouts' disks hang at once, they could refuse to tell their feeders anything. A feeder that follows the protocol would then fill up and lose the beam for certain, to guard against a power cut followed by old disks in two racks. The design forbids that: nothing that is released may wait for a disk that hangs.
