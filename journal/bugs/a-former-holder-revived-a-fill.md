# A former holder revived a fill that had ended

A readout that had lost its place in a cut welcomed a new feeder to a fill that had ended 14 s earlier. A late run appeared, with 6,800 events of dead time that never were.

**Found by** the tester of the record: `former_holder_revives_an_ended_fill.py`.

**Cause.** A refusal held back only a process that had never had orders.

**Fix.** A refusal voids what the process was told before, unless another node still calls it as the dispatcher. That exception keeps a spare at work which got the place just before control went down.

**Test.** `TestAReadoutThatLosesItsPlaceWhileItRunsOffersItsFillNoLonger`.

**Cost.** None.

**Still open.** The refusal is not on disk. The tester of the places cut the power, and a former holder that booted before control revived the fill again (`revive.py`; `TestAReadoutThatWasTurnedAwayOffersNoFillAfterAPowerCut`). To mend that takes a stored field.
