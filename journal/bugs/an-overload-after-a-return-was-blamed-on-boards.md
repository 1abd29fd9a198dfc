# An overload just after a readout's return was blamed on its boards

Events that overflowed a ring within half of `readout_buffer` of a pause were `incomplete` instead of dead time, and `board_silent` named sound boards.

**Found by** a tester of the live path.

**Cause.** Only the clock said whether a ring was still full from the readout's absence.

**Fix.** A ring that has been under a quarter full since the return has no such backlog, so its overflow is the site's.

**Test.** `TestARingThatFillsOnlyAfterItsReadoutsReturnIsDeadTime`.

**Cost.** None. A ring that never gets so low is still judged by the clock.
