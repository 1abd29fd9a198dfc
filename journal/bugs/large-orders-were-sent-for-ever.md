# Large orders were sent for ever, and the run never ended (H8)

`many_menus_cut_readouts_off.py` never ended its run on crowded cores, though the beam had stopped.

**Found by** the rerun of the old fault scripts. It showed 3 times of 3 on one core, and the readouts' stacks gave the cause.

**Cause.** Orders with two menus of 1.5 MB took a starved readout more than the 750 ms of a call to decode. It took them, but its answer came too late. So the caller believed that it lacked them, and sent them again. Those calls kept the cores busy, and no dispatcher ever heard a readout.

**Fix.** After a call with no answer, the next has no orders, so the caller learns which the readout has. A call also gets a second more for each megabyte.

**Test.** `TestOrdersAreNotSentAgainUntilTheReadoutHasSaidThatItLacksThem`.

**Cost.** After a cut, a readout gets new orders one call later.

**What remains.** On one core the run now ended 3 times of 3. Two of those runs had incomplete events, 10% and 26%, probably because starved readouts were given up. That was not examined.
