# A feeder whose clock had jumped ousted a sound one before it was masked

One of a readout's two feeders jumped 37 s ahead, and was masked 1 s later. With no spill, every later event was `incomplete` for lack of the sound feeder's boards.

**Found by** the tester of the core, who tried to break the fix for a masked feeder's clock.

**Cause.** Until the mask began, the fast lane's marks held the head's ID still. That made the readout pressed, so it gave up the sound lane, and the head leapt to the wrong time.

**Fix.** A lane's marks do not count while they are over half of `readout_buffer` ahead of the readout's clock, and another unmasked lane is marking by that clock. Its packets still count. Letting no mark be overdue before its own time was rejected: where all feeders are ahead of the readout's clock, a dead one would be awaited until the others' rings overflowed.

**Test.** `TestALaneWhoseClockIsAheadOustsNoSoundLaneBeforeItIsMasked`.

**Cost.** None.
