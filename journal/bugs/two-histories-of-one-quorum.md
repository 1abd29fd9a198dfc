# A control disk from before a recovery passed for the newest

After a restart of all members, a disk from before a recovery won the election if its log was the longest. Control then went back, or had no leader at all.

**Found by** the fixer of [a new founding](a-new-founding-erases-old-disks.md), for foundings by earlier releases. The script `disk_from_before_a_recovery.py` shows that restoring all disks from a backup does the same in this one.

**Cause.** Both histories have one identity, so their logs were compared as raft compares them.

**Fix.** A starting member also reports how far its database has applied the log, and the ledger's era there (`quorum/era.go`). An era never falls along one history, and a recovery raises it.
So a disk with an earlier era is of another history if it has applied as much as a later one, or if its log is the newer and ends short of what that one has applied. It takes no part, and is set aside when it copies.
If the other members could not elect a leader without it, they go on as before. The stores then stop the old ledger, and the later disk is set aside.

**Tests.** `TestALongerLogOfAnOldReleasesEarlierFoundingTakesNoPart`, whose reports now have eras, `TestADiskOfAnotherHistoryIsSetAsideThoughItHasTheSameIdentity`, and the script.

**Cost.** A member reads its own database once more before a copy replaces it. An earlier disk that is also behind in the log is still replaced like any that is behind.
