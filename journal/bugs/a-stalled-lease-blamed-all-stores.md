# A stalled lease was blamed on all stores once the guilty one was back

`lease_stalled` named a paused store, and then named "the store nodes" when that store resumed.

**Found by** CI, in `TestTheCrewSeesEachFault/pause_store`.

**Cause.** The alarm outlasts the stall, but it named only the stores that were late at that moment. The test failed only if a task had stalled shortly before the store's return.

**Fix.** If no store is late, the alarm names those that have lately come back.

**Test.** `TestAStalledLeaseStaysWithTheStoreThatHasJustReturned` forces that order, and failed without the fix.

**Cost.** None.
