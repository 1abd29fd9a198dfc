# A dead line was said to be usually at 0 Hz (U5)

**Found by** the tester of the control room, who masked a paused readout during a stop.

**Cause.** A line's usual rate is scaled to the present beam, which had ended.

**Fix.** The alarm gives no usual rate while no events arrive or none are built. A first fix went no further. Now no line is called dead once a stop has ended the beam. The mask's own alarm stays, and the masked events are counted.

**Tests.** `TestADeadLineIsGivenNoUsualRateWhileNoEventsFlow` and `TestNoLineIsCalledDeadOnceAStopHasEndedTheBeam`.

**Cost.** None.
