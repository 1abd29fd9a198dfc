# New entries of the site file ousted stores that had joined

Two empty machines that were added to the file took the numbers of two joined stores, which were then shut out with their data.

**Found by** the second tester of the operator's tools: up to 49 of 134 saved events could not be read, and about 500 released events were closed as dead time.

**Cause.** An entry with no record at its address took the record with its place's number, as if its host had been changed. The ledger did not know that this store had never been listed.

**Fix.** It records that, and such an entry gets a new number. An empty disk also takes a number that last ran elsewhere only once that address has been silent under this leader.

**Test.** `TestANewEntryNeverTakesTheNumberOfAStoreThatJoined`.

**Cost.** An empty replacement at a new address waits up to 5 s after control's restart. The records of earlier releases, which do not say who had joined, were [dealt with later](an-empty-disk-takes-a-moving-stores-number.md).
