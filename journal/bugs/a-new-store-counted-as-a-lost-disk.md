# A new store counted as a lost disk

**Found by** the tester of the operator's tools.

**How it showed.** A stopped site got a seventh store, and at its next start one old store in another rack stayed down. No run could be read, no fill started, and users' commands were refused. If the old store came up with an empty disk instead, control held the backlog and skipped the runs' numbers.

**Cause.** A new leader may do without one rack, since a safe commit is in two. It took every store that answered with a blank disk for a rack that had lost its mirror, even at an entry of the site file where no store had ever run. A silent store at that entry was excused, so switching the new machine on was what stopped the site.

**Fix.** Only a store that may have held a mirror casts doubt.

- An entry where no store has run is excused if it answers with a blank disk, provided that stores in two racks, which the ledger did not have as silent, know of no later commit. One that answers with any trace of a ledger is not, and shows a backup to be old as before.
- From site version 4 on, the ledger records that a store's disk has the ledger's ID but no mark yet. If that very disk answers so again, it has lost nothing. That ends the needless hold after a store had been down since the site's first seconds.
- A new leader takes every store for live at first, and used to save that. A site that stopped just after an election then forgot that a store was dead, and waited for it at the next start. The record now changes only when the store has called.

**What stays.** A ledger that is read from a mirror may be of any age, so `recover` still takes a blank store at a new entry for a lost one. And one case cannot be told from the tester's: control comes back from a backup that is older than the new store, the stores that answer have all been down since just after that backup, the new store has lost its disk, and the one rack that went on with it is silent or lost. That takes two racks that were down while a store was added. It already went unnoticed if the new store stayed silent.

**A first fix was too lenient.** It excused such a disk whoever else had answered (`3bf1b823`). The tester of recovery then had control go on from a backup and lose a confirmed mask, with one disk lost and one rack merely late, where the last release had waited. That is why two racks must vouch.

**Tests.** `TestAStoreThatIsAddedBesideOneFaultCastsNoDoubt`, `TestAStoreThatNeverHadAMirrorIsNoLostDisk` and `TestADeadStoreStaysExcusedIfTheSiteStopsJustAfterAnElection` fail without the change. `TestAStoreThatWasAddedAfterABackupStillShowsItToBeOld` and `TestABlankNewStoreIsExcusedOnlyIfTwoRacksVouchForTheLedger` guard the other side.

**Cost.** A store's record has one more field, which changes twice in the life of a disk.
