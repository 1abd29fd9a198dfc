# A store was not the one it was taken for

Writers and control trusted a store's number, rack and ledger without asking it, so both copies of an event could end on one disk, in one rack, or on another site's disk.

**Found by** the testers of the operator's tools and of the stores. After a store was moved to another rack, `scrub` passed and that rack's loss destroyed 14 of 226 saved events.
One process that was known by two names got both copies. Two stores that `store_foreign` called shut out took 67 segments, and one carried events home into another site's finished run.

**Cause.** A write named no store. Control ignored the rack that a listed store reported, and a heartbeat made a foreign store a member that writers were told of.

**Fix.** Each write names the number, rack and ledger that it is meant for, and any other store refuses it. That holds with control down.
A store joins only by its report to the ledger. One whose rack or ledger differs counts as silent, is left out of the writers' list, and is named by `node_mismatch` or `store_foreign`. Its files stay, and can be read.
A store may not join in another rack than a store on the same machine.

**Tests.** `TestAStoreRefusesWritesThatAreMeantForAnother`, `TestAStoreInAnotherRackCountsForNoCopyUntilThatIsSettled`, `TestAStoreOfAnotherLedgerNeverJoinsOrStandsForAMember`, `TestOneMachineNeverJoinsAsTwoRacks`.

**Cost.** Writes are version 2 of the store protocol; reads stay at version 1. A store that was moved takes no writes until control has the new site file too. Stage two starts only once its node has had orders.

**A wrong guess.** The first fix compared every rack. Racks that the site file does not state shift when an entry is taken out, so a restart of control alone shut out every store. For those, control's word still counts.
