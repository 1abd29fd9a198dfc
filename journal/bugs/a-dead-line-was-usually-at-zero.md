# A dead line was said to be usually at 0 Hz (U5)

**Found by** the tester of the control room, who masked a paused readout during a stop.

**Cause.** A line's usual rate is scaled to the present beam, which had ended.

**Fix.** The alarm gives no usual rate while no events arrive or none are built. The tester expected no alarm at all, but it stays, since the line did select none of the waiting events that were judged under the mask.

**Tests.** `TestADeadLineIsGivenNoUsualRateWhileNoEventsFlow`.

**Cost.** None.
