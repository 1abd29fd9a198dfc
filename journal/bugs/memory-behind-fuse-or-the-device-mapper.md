# Blocks were freed into memory behind FUSE or the device mapper

`transfer --free` accepted a tmpfs that `bindfs` showed at another path, so a restart would have lost the events.

**Found by** a tester of the fixes for overlays, as a lead.

**Cause.** The search for what a folder lies on stopped at every layer but a loop device.

**Fix.** It now follows the parts of any virtual block device, which covers the device mapper and RAIDs. For FUSE and Btrfs it follows the source in the table of mounts. A FUSE mount also counts as memory if it has exactly the size and the number of inodes of a tmpfs.

**Tests.** `TestEventsAreNotFreedIntoMemoryBehindFUSE` uses real mounts. `TestADeviceIsInMemoryIfAnyOfItsPartsIs` uses a model of `/sys`, and no real device mapper was tried. The opposite case is `TestEventsAreFreedIntoADiskBehindFUSE`.

**A wrong first try** followed any source that was a path. Many FUSE programs give `/dev/fuse`, which lies in memory, so they would all have been refused.

**Cost.** A mirror with one part in memory is refused, although its other part would last.

## What cannot be seen

A server, or a FUSE program that keeps the bytes itself, answers every write, sync and read the same way whether or not it has a disk. Only a restart shows the difference, so no check can tell. Refusing them all would refuse every bucket, file server and tape library.
