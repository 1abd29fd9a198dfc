# Stores with new addresses start empty beside their data

Once the site file had been shortened or reordered, a store that got a new address ignored its folder. Control took it for wiped, and closed a waiting backlog as dead time.

**Found by** the second tester of the operator's tools, with two scripts that passed after the fix and were not kept.

**Cause.** A machine's record of addresses kept the old one. So the folder seemed to belong to another store, and the store fell back on its place in the file.

**Fix.** Only an address that the site file lists can claim a folder. A machine that has served one store gives that folder to its store, whatever the address.
Where several stores share a machine and the choice is unclear, a store at a new address refuses to start empty beside unclaimed segments, and names both ways on.

**Tests.** `TestAStoreThatMovesAfterItsPlaceHasChangedFindsItsDisk` and `TestAStoreDoesNotStartEmptyBesideDataThatMayBeItsOwn`.

**Cost.** That refusal, also for a really new store beside a folder with segments that nobody has removed.

A machine whose old address has gone to another listed store is [a later find](a-store-starts-empty-beside-its-machines-data.md).
