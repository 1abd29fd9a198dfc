# A joined file's metadata has no bound

`--file-size 2MB` gave a file of 34 MB, nearly all of it the blocks' records under a menu of 1,000 lines.

**Found by** the tester of the readers (N69).

**Cause.** Only the columns' values counted towards the size.

**Fix.** The blocks' records count too. A file also ends once its records and menus reach 32 MiB, since both ends hold them whole in memory.
Menus do not count towards the size itself, or a large menu would put each block in a file of its own.

**Test.** `TestTheBlocksRecordsCountTowardsAFilesSize`.

**Cost.** More files under a wide menu: about 700 blocks in each at 1,000 lines.
