# A readout whose counter stood still was never masked

A card stopped getting triggers, and its driver went on marking by the clock with one ID. Every later event of the fill was incomplete, and `auto_mask` did nothing.

**Found by** the tester who checked the record against the promises.

**Cause.** The readout was given up for its lag, so builders no longer checked its boards. But the rule for dead readouts measured the missed beam only by the marks' times, which had gone on.

**Fix.** The IDs by which an outvoted readout lags count as missed beam too.

**Test.** `TestAReadoutWhoseCounterStandsStillIsMasked`. On real processes the fault now costs about 1.4 s of beam.

**Cost.** None.
