# An old mirror excused the stores that could know more

A plain `recover` went on from an old mirror with two racks missing, if that mirror had one of them as silent.

**Found by** the tester of the operator's tools, by reading. A unit test then showed it; it was not run on processes.

**Cause.** A store on record as silent keeps no mirror, so a leader does not wait for it. But the record is only as new as the mirror that has it.

**Fix.** A recovery excuses no store for that.

**Test.** `TestAnOldMirrorDoesNotExcuseTheStoresThatItHasAsSilent`.

**Cost.** With a rack down and a store of another rack dead, `recover` now waits for one of them, or for `--lose-data`.
