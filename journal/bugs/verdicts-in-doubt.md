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

**Still open.** In 3 of 16,000 simulated schedules a released masked or `incomplete` event shows as dead time, which the checker does not excuse. In each, the ledger heard of losses in two racks with no finished sweep between them:
one was reported late, or a recovery had forgotten the sweep. It cannot rule out a whole result there. The verdicts are kept, and count after `block close`, which the simulation's operator never gives.
At `aebd129` the seeds are 1100305709, 1100310352 and 1100312054.
