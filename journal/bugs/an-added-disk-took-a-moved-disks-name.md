# An added disk took the name of a disk that had only changed ports

A machine had the disks a, b and c. The operator retired and removed b, added a formatted disk at the end of the list, and restarted once. The untouched disk c became the retired store, and was emptied.

**Found by** the second tester of the stores.

**Cause.** Ports go by the order of a machine's places, so the new disk had the former port of c. It called first, and passed for the replacement of c. Then c was unknown, and took the store at its own new port.

**Fix.** A disk never takes the number of a store whose disk its machine last served in another place. It gets a new number (`membership.Table.NumberOf`). A disk in the old disk's own place still replaces it.

**What was rejected.** Holding the new disk until the other has called would hold it for ever if that disk is dead, and repair needs the new one before the dead one can be written off.

**Test.** `TestAnAddedDiskDoesNotTakeTheNameOfOneThatHasOnlyChangedPorts`, which has both cases. The tester's script passed 3 times of 3.

**Cost.** A replacement that is mounted under another path is a new store, so the dead one stays on the list until it is written off.
