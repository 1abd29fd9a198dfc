# A disk that was added after one was removed never joined

It was not formatted, raised no alarm, and was listed as the retired store.

**Found by** the tester of the disks and the tester of the operator's tools.

**Cause.** Control knows a place by its port, and the new disk inherited the forgotten store's.

**Fix.** A forgotten store keeps its number, and gives up its address.

**Test.** `TestANewDiskAtAForgottenStoresAddressIsANewStore`.

**Cost.** None. A retired store keeps its address until it is forgotten, since that is how its disk is replaced.
