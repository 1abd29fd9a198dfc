# Events were freed from disks into memory

With the site's `dir` in memory and the stores' folders on disks, `transfer --free` accepted a tmpfs. Once that was emptied, none of 284 saved events was left.

**Found by** the second tester of the readers, with `frees_disks_into_memory.py`.

**Cause.** The guard is waived for a rehearsal in memory, and asked that only of `dir` on the user's machine.

**Fix.** It is waived only if every store's own folder is on this machine and in memory.

**Test.** `TestEventsAreFreedIntoMemoryOnlyFromStoresThatAreInMemory`.

**Cost.** None.
