# A mover could not find disks that had changed slots

After each machine's two disks had changed places, the mover copied none of the next run's blocks.

**Found by** the tester of the disks.

**Cause.** A reader looked the stores up only when a connection failed. Here another disk answered at the old address, and said that it lacked the segment.

**Fix.** That answer also has the stores looked up, and the read is repeated if the address has changed.

**Test.** `TestAReaderFindsStoresAtWhoseOldAddressesOthersAnswer`.

**Cost.** A reader that meets missing copies asks control at most once in 10 s.
