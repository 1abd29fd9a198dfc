# Another menu's rule hid a fallback

After a late switch, 554 events of a menu that waits were judged with the previous payload, and not with that menu's fallback. Their blocks counted as good.

**Found by** the tester of the record.

**Cause.** Where two menus' rules differed, that of the block's expected menu held, although it might have no event there.

**Fix.** A rule that waits holds before one that does not.

**Test.** `TestAMenuThatWaitsKeepsItsFallbackInAnotherMenusBlock`.

**Cost.** The other menu's events in such a block fall back too, since a block has one payload.

## The other menu's events were decided first

The script still found 82 such events.

**Cause.** The ledger learns that a segment has an unforeseen menu when a farm node opens it, and applied that only to the one segment. The block's other segments did not wait, and their first decision fixed the block's payload.

**Fix.** The finding now holds for the whole block, and ends the leases on its other segments. A decision can still come before the finding, or before a `stage2 move` to a menu that waits. The block then keeps its payload, as it must, but for the menu that waits this is marked as a fallback. The block is not good, and the alarm and the history say so.

**Tests.** `TestAMenuThatWaitsHoldsUpItsBlocksOtherSegments` and `TestAMenuThatCanNoLongerWaitIsMarkedAsFallenBack` failed without the fix. `TestATailThatHasBegunWithAGivenPayloadHasNotFallenBack` is the opposite case. The script passed 3 times of 3, each time with the waiting menu's own fallback.

**Cost.** In the second case the events get the block's payload even if their menu says `fallback: default`. Giving them the default was considered, and would break the rule that a block has one payload. An `audit` of an earlier version reports the mark as not on record.

**What the fix hid.** The mark also covered a planted bug in which no block waits. Every menu of the simulation waits, so it now fails on any fallback with this cause.
