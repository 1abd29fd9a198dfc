# A mask began minutes late after the rate had fallen

The beam fell from 3,000 to 20 collisions a second. An unmask that came 2 s later was confirmed for an ID that lay 140 s ahead, and events went on being saved without the board (W9).

**Found by** the tester of the live beam (`mask_begins_minutes_late_after_the_rate_falls.py`).

**Cause.** The ID was a guess by the highest recent rate, and the dispatcher could only put a change off.

**Fix.** No guess can be right, since the rate may fall just after the command. So the ledger orders a change again if the marks are 2.5 s past its command and have not reached its ID (`ledger/steering/overduemasks.go`). It is then due at the ID that the beam has reached, and the history says `mask advanced`. The operator's answer waits until the beam has reached the ID, so it names the final one.

The old order stays in the schedule as an entry that changes nothing, and the new one is appended. Readouts and dispatchers tell who had an order in time by the number of changes that each knew, so an edit in place would have passed by all their guards for late orders. No format changes, and nodes of `b2c413b` obey the new order like any other.

**Tests.** `TestAMaskBeginsWithinSecondsWheneverTheRateFalls` and `TestAChangeBehindAnOverdueMaskKeepsItsTurn`. Both failed before the fix, and the script held in 3 runs of 3.

**Cost.** Under beam, `board mask` and `board unmask` take about a second, and up to 3.5 s after a fall of the rate. If the leader fails or the marks stand still during that wait, the answer has the first ID, and the run's record has the final one. A change is not brought forward while control is down.

**Rejected on paper.** The tester proposed to order by beam time alone. But a successor has no marks from before its takeover, so two dispatchers would turn one time into different IDs.

## A mask could begin 0.1 s before its command

If the rate has risen, the guess is too low, and only the time of the command holds the mask back. The leader's clock may be 0.1 s slow without being corrected. The dispatcher also interpolates between marks that are up to 0.12 s apart, and the events may have come in a burst.

A change now begins at least 0.22 s after its recorded time (`MaskChange.EarliestNs`). That is well inside the notice of an order, so it moves no mask whose guess was right. `TestAMaskSparesTheEventsJustBeforeItsCommand` has both causes, and both failed before. The record of the first sighting was not kept, so these causes come from reading.
