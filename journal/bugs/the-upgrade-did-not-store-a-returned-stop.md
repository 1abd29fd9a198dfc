# A stop that had returned before `upgrade finish` was forgotten by the next leader

A stop returned at site version 3 while its feeders were away, and the upgrade was then finished. A new leader listed the run as not ended, and refused the next start as a conflict, until the dispatcher had reported a standstill again.

**Found by** reading, as [a lead](../checks/the-other-rows.md#leads).

**Cause.** A standstill is stored only from site version 4 on, and only as it begins.

**Fix.** `upgrade finish` stores the standstill of the open fill.

**Test.** `TestAStopThatReturnedAtSiteVersionThreeIsOnRecordOnceTheUpgradeIsFinished` failed without the fix. It was not shown on real processes.

**Cost.** The finish writes one more record.
