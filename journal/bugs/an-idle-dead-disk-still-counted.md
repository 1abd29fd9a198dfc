# A disk that died between fills still counted

Its store logged I/O errors, and yet a drain agreed to the rack with the only other copies.

**Found by** the tester of the disks.

**Cause.** Only a segment's failed write made a disk faulty, and between fills there are none.

**Fix.** The mirror, its mark, the lists of pages and the scrub's bookmark are written through a view of the folder that records the disk's errors in the same way. A failed deletion is left out, since one file that cannot be removed would keep a disk faulty for ever.

**Test.** `TestAFailedWriteOfAnyFileMakesTheDiskFaulty`.

**Cost.** One passing error on such a file now starts a repair, as it does on a segment.
