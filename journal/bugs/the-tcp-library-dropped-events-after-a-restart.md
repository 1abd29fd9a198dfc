# Over TCP, package `feeder` dropped 0.1 s of beam when a spilling readout restarted

Each restart of a spilling readout made about 100 events `incomplete`, although it was back in time.

**Found by** the tester of the live path.

**Cause.** During a spill the feeder's ring is full, and makes room by freeing what the readout has taken. A restarted readout asks again from a block's boundary, so nothing could be freed until its next status.

**Fix.** At such a welcome the library frees its oldest packets until it has room for 150 ms of beam. Freeing on demand, up to the highest ID that was ever taken, was rejected: the socket sends from the ring's own pages, so that would overwrite packets in flight.

**Test.** `TestAFullRingHasRoomUntilARestartedReadoutsFirstStatus`.

**Cost.** A full ring sends 150 ms less again. A feeder must be rebuilt to gain from the fix.
