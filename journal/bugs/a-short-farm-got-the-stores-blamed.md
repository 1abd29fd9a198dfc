# A short farm got the stores blamed for a stalled lease

While all three farm nodes were slowed, `lease_stalled` named "the store nodes", which were sound (F2).

**Found by** the repeats of `TestTheCrewSeesEachFault/short_farm`, on cores that four other sites shared.

**Cause.** A task that stalled while it read or wrote was taken to have waited for the stores. But a starved farm node is slow at those steps too.

**Fix.** If no store is late or has just returned, and the farm is the resource that is short, the alarm names the farm. Its message no longer claims that the task waited for the stores.

**Test.** `TestAStalledLeaseIsBlamedOnTheFarmOnlyIfItIsShort`, which failed without the fix.

**Cost.** None. If the stores are slow while the farm is shorter still, the alarm names only the farm.
