# A transfer trusts its earlier work

`transfer` called a copy complete with blocks that the ledger had outdated, or with damage in its manifest.

**Found by** the tester of the readers (N62).

**Cause.** A block was visited once, and the earlier manifest's menus and entries were copied unchecked.

**Fix.** Blocks are visited until they are final, and menus come from the ledger ([trusting a destination](../trusting-a-destination.md)).
That left entries for blocks that the run does not have, which a flipped bit in a number makes. Those are now dropped.

**Tests.** `TestTheManifestFollowsABlockThatALateResultChanges` and `TestNothingOfAnEarlierManifestIsTakenOnTrust`.

**Cost.** None.
