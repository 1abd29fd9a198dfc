# An unrelated mount stopped the stores

At their next start, stores refused their mounted disks if the machine had a 9p share with a space in its options, or a `noauto` line in `/etc/fstab` for a folder above the disks.

**Found by** a tester who compared Kestrel with the kernel's real behaviour.

**Cause.** The parser gave up the whole table of mounts for one line, and the store took that for "nothing is mounted". Every entry of `/etc/fstab` above a place counted, even with another disk mounted further in.

**Fix.** Package `mounttable` parses each line by itself. If the table cannot be read, the store keeps its earlier note and tells control nothing of its mount. An unmounted entry counts only if the place lies on the bare mount point's own file system. That also covers disks that systemd mounts without `/etc/fstab`, which "the innermost entry counts" would not.

**Tests.** `TestALineThatCannotBeParsedCostsOnlyItself`, `TestAnUnreadableTableOfMountsIsNoEvidence` and `TestAnUnmountedEntryAboveAMountedDiskDoesNotCount`.
