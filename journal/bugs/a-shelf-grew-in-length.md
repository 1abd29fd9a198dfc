# A shelf that never emptied grew in length

A readout keeps packets that await their marks in a file, and frees the room of each as it leaves. If some packet was always waiting, the file's length grew until the file system refused it, at 16 TiB on ext4.

**Found by** the tester of the fixes, by reading.

**Cause.** A file was replaced only when its last packet left.

**Fix.** A shelf begins another file once its own is longer than the spill's room, and closes the earlier one with its last packet.

**Test.** `TestAShelfThatNeverEmptiesDoesNotGrowInLength`.

**Cost.** A connection may hold a second file open.
