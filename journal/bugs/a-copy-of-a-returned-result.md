# Repair's copy of a returned result was deleted as a late attempt

One copy of a released result came back with an [old disk](old-disks-in-two-racks.md), and repair made the second. If the leader changed just then and heard of the new copy first, it deleted that. With the first store then lost, the result was gone.

**Found by** the tester of the ledger's fixes, by reading.

**Cause.** Only the store that had started with the file offered it as inherited, and an offer is in no record.

**Fix.** The order to copy an offer says whether it may have returned, and the store then offers the copy as inherited. After a restart it does so anyway, so nothing more is stored.

**Tests.** `TestACopyOfAReturnedResultIsNotTakenForALateAttempt` and `TestACopyOfWhatMayHaveReturnedIsOfferedAsInherited`.

**Cost.** A copy order has one more field.
