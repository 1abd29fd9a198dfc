# A store's round ended before its inventory

After a recovery, a store with over 4,096 segments could say that it had offered all that it held, before the ledger had seen the segments whose claims it had forgotten.

**Found by** the tester of the stores, by reading. A unit test then showed it; it was not run on processes.

**Cause.** The round left out segments that an earlier ledger had accepted. Only the reply to their page of the inventory shows that they must be offered again.

**Fix.** A round waits for the inventory's last page.

**Test.** `TestRoundWaitsForTheLastPageOfAnInventory`.

**Cost.** After a change of leader, dead time and a run's end wait for the inventories.
