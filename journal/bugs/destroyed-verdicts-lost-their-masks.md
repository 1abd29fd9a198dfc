# A run's record left out the masks of destroyed verdicts

After a loss in two racks, `mask_exceptions` gave the ordered mask to events that had been decided under another (U2, K19).

**Found by** the simulation, in seed 7004199 at `a9bbbcc4`. It was then excused there by `shownAsDestroyed`.

**Cause.** The record was made only from the verdicts that a block had when it closed. The ledger did not know the masks before that.

**Fix.** A store's offer now names the masks of its IDs. When a verdict wins under a mask other than the ordered one, the ledger notes that (`ledger/custody/claimed.go`). The note goes when the block closes, and stands in for the verdict if that has been destroyed. A block that closes again keeps the masks of its destroyed verdicts too. The excuse is deleted.

**Test.** `TestTheRecordKeepsTheMasksOfDestroyedVerdicts`, which failed before.

**Cost.** Offers are longer under a mask. Verdicts that won before `upgrade finish` have no such note.
