# A masked feeder whose clock was ahead took over its readout

A readout had two rings. One was masked, and its beam clock jumped ahead by 37 s. After 30 s the readout gave up the sound feeder, and every later event was `incomplete`. If the clock jumped first, masking the feeder did not help.

**Found by** the tester of the live path.

**Cause.** A masked lane's mark may move the head once it has waited 30 s for the other lanes. The wait was counted from the mark's arrival, so an early mark was overdue as soon as its turn came. And a feeder that is not yet masked marks all the boundaries that it skips with one ID. The head follows the lowest ID, so it did not reach the ID at which the mask began.

**Fix.** The wait begins no sooner than the mark's own time, or than the last mark of an unmasked lane. The head moves to a mask's first ID once every lane that stays unmasked has passed that ID.

**Test.** `TestAMaskedLaneWhoseClockIsAheadDoesNotMoveOrHoldTheHead` has both orders. `TestAMaskedLanesEarlyMarkWaitsForASilentLaneFromItsOwnTime` has a sound feeder that is away.

**Cost.** None in speed or format. If a readout's only live feeder is masked and ahead of the clock, the readout waits that much longer before it goes on with that feeder alone.
