# A transfer during a salvage unlisted a whole copy

While a damaged block is salvaged it is open again. A transfer that saw this took the destination's file out of the manifest, and later listed the salvaged block, which has less.

**Found by** the tester of the stores' fixes, by reading. The block is open for about a second, so only unit tests show it.

**Cause.** Every reopened block was taken for one with a late result, which outdates the file. With the entry went all knowledge that the file had more.

**Fix.** The entry of a complete block stays listed, since no result can outdate it. That of a damaged one moves to the manifest's `withdrawn`, and is listed again if the block closes with fewer saved events.

**Tests.** `TestAWholeFileStaysListedWhileItsBlockIsSalvaged`, `TestADamagedBlocksFileIsListedAgainIfItsSalvageHasLess`.

**Cost.** One more key in the manifest, which earlier readers ignore.
