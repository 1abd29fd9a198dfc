# Dead time passed for the beginning of a late unmask

An unmask came late, and the same board was masked again soon after. The record said that the unmask had begun at one ID of dead time among the masked events, and that the next mask had covered the 300 events after it.

**Found by** the checker's schedule `succession`, in CI, and then in 4 of 5 runs. The bug is old. The schedule probably met it because that day's fixes moved its unmask: `board mask` now waits for its ID, and a new dispatcher postpones a late unmask.

**Cause.** The ledger stores only the IDs whose mask differs from the order. Dead time has no mask, so it counted as unmasked.

**Fix.** Dead time that lies among a block's events of one mask is recorded with them (`withDeadTime`).

**Test.** `TestDeadTimeDoesNotPassForTheBeginningOfALateUnmask`, which failed before. The schedule then passed 5 runs of 5.

**Wrong guess.** We first blamed [the old mask that came back](a-successor-forgot-dropped-packets.md), but the schedule still failed with that fixed.

**Cost.** The count in `mask covered` can include such dead time. A block that is all dead time can still pass for the unmask's beginning, though `mask_exceptions` then give every decision its true mask.

## A whole block of dead time

**Found by** the author of the first fix, by reading.

**Cause.** Such a block has no event whose mask it could share. The masked events after it were then taken to be covered by the next mask, and `began_id` was the dead block's first ID.

**Fix.** A fill with masks lists such blocks (`dead_blocks`), and `masksBegun` looks past them. Giving the block its neighbour's mask was rejected, because blocks close in any order.

**Test.** `TestABlockOfDeadTimeDoesNotPassForTheBeginningOfALateUnmask`, which failed before. It also has the opposite case, in which the unmask began before the dead time. The fix was not tried on real processes.

**Cost.** The fill's record has one optional field more, from site version 2 on.
