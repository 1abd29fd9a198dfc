# The scrub verified the page cache

On ext4 with `data=journal`, a scrub passed an archive that had been overwritten on the device.

**Found by** the tester of the machines' set-ups.

**Cause.** That file system accepts `O_DIRECT`, and reads from the cache all the same. Destinations allowed for this, and stores did not.

**Fix.** A file that is opened to be read from the device first has its pages written back and dropped.

**Test.** `TestAFileThatIsOpenedForTheDeviceLeavesThePageCache`.

**Cost.** Stage two reads a segment from the disk if it has just been scrubbed.
