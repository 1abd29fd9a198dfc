# A disk that was added after one was removed never joined

It was not formatted, raised no alarm, and was listed as the retired store.

**Found by** the tester of the disks and the tester of the operator's tools.

**Cause.** Control knows a place by its port, and the new disk inherited the forgotten store's.

**Fix.** A forgotten store keeps its number, and gives up its address.

**Test.** `TestANewDiskAtAForgottenStoresAddressIsANewStore`.

**Cost.** None. A retired store keeps its address until it is forgotten, since that is how its disk is replaced.

## Before the removed store is forgotten

The manual's steps for removing a disk do not include `node forget`, so the bug remained for anyone who followed them.

**Cause.** Control could not tell a new place from the removed disk's own place, since both had one port.

**Fix.** The machine tells it. A store with no ledger yet sends the IDs of the disks that the machine has served in its other places. If the emptied or written-off store at that address is among them, control forgets that store, and the new disk joins under a new name. A disk in the old place is still a replacement.

**Test.** `TestADiskThatIsAddedBeforeARemovedOneIsForgottenJoins`, for a blank disk and for one that was formatted beforehand.

**Cost.** One optional field in a store's call, which `b2c413b` ignores.
