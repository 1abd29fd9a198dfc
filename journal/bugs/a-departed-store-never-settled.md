# After a store had left, one more dead store held up the fill

Verdicts that lack boards, and the fill's end, waited for a dead store once any store had been retired or written off in that fill.

**Found by** the tester of the operator's tools.

**Cause.** A rack can be spared only while no store of another may have lost parcels. A sweep cleared that mark only on stores that were present, because on a retired store the same field says which fills it may hold.

**Fix.** A sweep that leaves no store out settles every store. A retired one keeps its fill and gets a flag, which its restart or any damage clears.

**Test.** `TestAfterAStoreHasLeftOneDeadStoreHoldsNothingUp`, which also requires the wait where no sweep has been possible.

**Cost.** A store's record has a new field, from site version 4 on.
