# `transfer trust` excused an only copy that was known to be spoiled

After the command, 50 more blocks were freed while `transfer_failing` still named the file.

**Found by** the tester of the movers.

**Cause.** No record said which files were lost. Freeing looked for itself, and compared only sizes.

**Fix.** The record of a run at a destination lists its lost blocks, and only a read-back takes one off. Control lets no mover free while a freed block is on such a list. Before `upgrade finish`, control takes the list from the mover's reports and does not store it.

**Test.** `TestALostOnlyCopyCountsFromAnyTurnAndOnlyAReadBackEndsIt`.

**Cost.** A field in the ledger and in a mover's report, in site version 2.
