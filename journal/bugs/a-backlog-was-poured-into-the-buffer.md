# A spilled backlog was poured into the buffer (Y4)

**Found by** the tester of the live path. The farm was down for 21 s, which filled under a tenth of the spills. Afterwards prescales dropped 5,545 to 6,371 events, and 3,398 to 4,103 if the beam had already ended.

**Cause.** Spilled events were given out as fast as stage one could take them, whatever room the buffer had. Stage two was slower, so the buffer passed its mark.

**Fix.** They [wait for room in the buffer](../the-buffers-floor.md#spilled-events), unless a spill is nearly full or the buffer has stopped emptying.

**Tests.** `TestSpilledEventsWaitForRoomInTheBuffer`, two tests of the wait's ends beside it, and `TestOneSliceWithNoProtectedEventDoesNotEndTheWaitOfSpilledEvents`. The tester's script is `outage_that_the_spill_covers_brings_prescales.py`.

**Cost.** A backlog that does not fit drains at stage two's pace. It stays longer on the readouts' disks, and at first it [held up the next fill](the-wait-for-room-held-up-the-next-fill.md). In the tester's case the last of it was given out 10 to 12 s after the farm's return if the beam had ended, and after about 20 s if the beam went on for 10 s. If stage two is held, the backlog waits for 10 s in vain, and is then prescaled as before.
