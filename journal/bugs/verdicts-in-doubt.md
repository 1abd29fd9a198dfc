# In a block in doubt, a masked verdict beat a whole result, and `incomplete` events were thrown away

While both stores of a whole result were lost, a verdict under a mask that reached back won for good. An `incomplete` verdict counted as dead time, and its segment, with the fragments for quarantine, was deleted.

**Found by** the fixer of [results on two lost stores](results-on-two-lost-stores.md), and the second form by the simulation.

**Cause.** An offer had only two ends: it won, or it was deleted. So the choice was between overruling a whole result that might return, and throwing away an event that might have no other.

**Fix.** There is a third. In a block in doubt, every verdict that lacks boards is *deferred* (`deferred.go`). Its ID is provisional dead time, and its segment stays on record, where repair keeps it on two racks.
The segment's whole verdicts are judged at once. When the doubt ends, by the stores' return or by `block close`, the deferred verdicts win what no whole result has won, and the block opens again. It cannot be freed before that.
`history` names each such block under `verdicts deferred`.

The simulation's doubts were also needless. The all-clear was shown a tick before its sweep was on record as ended, so the next loss could be paired with the earlier ones. It now waits for that.
And a new leader took a store that had never got the ledger's ID for an emptied one. That is now in the store's record. Nor did it know which stores had long been silent at an earlier loss, which that loss now lists.

**Tests.** `TestALossAfterTheAllClearCastsNoDoubt`, the two `TestANewLeaderKnows…`, `deferred_test.go`, and the masked cases of `TestAWholeResultThatReturnsBeatsWhateverCountedWithoutIt`. That test expected `incomplete` events to stay dead time after the stores' return, and now expects them to count.
`TestAResultThatADecisionUnderALaterMaskDidNotWaitForIsKept` asserted the first bug. It checks the same path with an old disk, which casts no doubt.

**Cost.** Such segments keep their room in the buffer until the doubt ends. If the disks were emptied, that takes one `block close` for each block. A segment's record has one more field.

## Doubts that came later

In 3 of 16,000 simulated schedules a released masked or `incomplete` event still showed as dead time.

**Cause.** Once a store had restarted, every such verdict of the fill waited for all racks, although a sweep had long made that loss good. So with one store down they piled up undecided, and the next loss put them all in doubt.

**Fix.** A sweep in which every store has taken part settles the losses before it (`settleStores` in `rounds.go`). Verdicts then count with one rack silent, as on a site that has had no loss.
While a [shaken](old-disks-in-two-racks.md) block is open they still wait for every rack. The tester of this fix saw that an unreleased copy on the silent rack would otherwise open it again (`TestDeadTimeThatCouldYieldWaitsForEveryRack`).

**Test.** `TestALossThatEveryStoreHasMadeGoodHoldsUpNoVerdict`.

**What remains is no bug.** If stores in two racks come back empty, and a leader cannot tell that one of them took nothing in between, a whole result may be missing. Deferring is then what the promises ask.
The simulation's checker knew better only because it sees all disks. It now allows dead time there if the block is marked as not final, its operator gives `block close` as the manual says, and the verdict must then count (`deferred-verdicts-never-count.txt`).
Letting any sweep settle a loss, with a store silent, was rejected: it would rest on the farm's word that it does not write there, which comes seconds late.
