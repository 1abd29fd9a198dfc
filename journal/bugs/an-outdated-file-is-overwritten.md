# An export overwrote an earlier `*.outdated` file, and listed one that was not there

If a block's file was outdated twice, the second took the first's name, though the first may be the last copy of events that the stores have lost. And a file that its user had moved away was said to be kept as `*.outdated`.

**Found by** the second tester of the readers, and a reader of the fixes, both by reading.

**Cause.** `setAside` always used one name, and noted it whether or not there was a file to rename.

**Fix.** A name that is taken gets a number, as in `.2.outdated`. Only files that are there are listed.

**Tests.** `TestAnOutdatedFileIsNeverOverwritten`, `TestAFileThatWasMovedAwayIsNotListedAsSetAside`.

**Cost.** None.
