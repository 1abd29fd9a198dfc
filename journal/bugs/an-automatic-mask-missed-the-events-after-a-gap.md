# An automatic mask missed the waiting events after a gap in the beam

A readout hung during a gap in the beam. Its mask was recorded as soon as it was due, but 1.3 s of waiting events were `incomplete`.

**Found by** the tester who checked the record against the promises.

**Cause.** The dispatcher counted its wait for the mask from the start of the readout's silence, but asked for the mask only once there was pressure. After a gap the wait was over before it had begun.

**Fix.** The wait counts from the moment at which the mask becomes due.

**Test.** `TestAMaskCoversTheWaitingEventsHoweverLateThePressureComes`.

**Cost.** After a late pressure, a readout is given up later by at most a fifth of `readout_buffer`, and only while the memories are under 75% full.
