# A gap in the beam reset the buffer's prescales (Y3)

**Found by** the tester of the live path. Stage two was held, and the beam came in bursts of 1 s with gaps of 2.5 s. Every burst was taken at level 0, the buffer ran full, and 3,419 to 3,841 events became dead time.

**Cause.** Builders learned the fill only by writing, so the dispatcher forgot it after 2 s without a write. It then needed a second of samples to compute a level. So did every new dispatcher.

**Fix.** The level [follows the fill alone](../the-buffers-floor.md), and idle builders keep a high fill up to date.

**Tests.** `TestNeitherAGapInTheBeamNorANewDispatcherLowersTheBuffersLevel` replaces the expected failure, and `TestAnIdleBuilderTellsOfAHighFillUntilItHasFallen` is new. The tester's script is `gap_in_the_beam_resets_the_buffers_prescales.py`.

**Cost.** Prescales go on until an emptying buffer is back at its mark. While the buffer is over a quarter full, each builder asks about a dozen stores for their room with every heartbeat.
