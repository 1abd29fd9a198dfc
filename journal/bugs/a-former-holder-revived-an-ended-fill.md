# A former holder revived an ended fill

A spare replaced a readout, and the fill ended. After a power cut the old machine booted before control, and welcomed the feeder to the fill on its disk. The place then followed the feeder, and a late run recorded 4,750 incomplete events from a time with no fill.

**Found by** the tester of the places. It was a known issue.

**Cause.** Control's refusal was not on disk. That was the known cause, but the same happened to a machine that had not run since it died, and so had never been refused. Once it had the place, its IDs past the end counted like those of a holder that had heard of the stop late.

**Fix.** A readout saves that it is refused, and takes no marks after a restart until it is told otherwise. And a place records which fills had ended when its holder got it back. The orders list that readout as outvoted in those fills, so its IDs past their ends count for nothing. That does not apply if the spare had only borrowed the place, since the old machine then had the real beam.

**Tests.** `TestAReadoutThatWasTurnedAwayOffersNoFillAfterAPowerCut` and `TestAFormerHolderAddsNothingToAFillThatEndedWithoutIt`. On real processes, both cases recorded no false event.

**Cost.** The state file and the place each have a new field, and the second rule needs site version 4. A machine that was never refused still welcomes a feeder to the old fill until control is up.
