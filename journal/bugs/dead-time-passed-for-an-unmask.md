# Dead time passed for the beginning of a late unmask

An unmask came late, and the same board was masked again soon after. The record said that the unmask had begun at one ID of dead time among the masked events, and that the next mask had covered the 300 events after it.

**Found by** the checker's schedule `succession`, in CI, and then in 4 of 5 runs. The bug is old. The schedule probably met it because that day's fixes moved its unmask: `board mask` now waits for its ID, and a new dispatcher postpones a late unmask.

**Cause.** The ledger stores only the IDs whose mask differs from the order. Dead time has no mask, so it counted as unmasked.

**Fix.** Dead time that lies among a block's events of one mask is recorded with them (`withDeadTime`).

**Test.** `TestDeadTimeDoesNotPassForTheBeginningOfALateUnmask`, which failed before. The schedule then passed 5 runs of 5.

**Wrong guess.** We first blamed [the old mask that came back](a-successor-forgot-dropped-packets.md), but the schedule still failed with that fixed.

**Cost.** The count in `mask covered` can include such dead time. A block that is all dead time can still pass for the unmask's beginning, though `mask_exceptions` then give every decision its true mask.
