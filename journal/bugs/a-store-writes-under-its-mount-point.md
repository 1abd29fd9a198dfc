# A store wrote under the mount point of its disk

Stores that started before their disks were mounted took a run on the bare mount points. The next boot covered it with the disks, and it counted as destroyed.

**Found by** the tester of the stores, as what an [earlier fix](a-manifest-on-a-bare-mount-point.md) left. `late_disks_hide_a_run.py` lost 29 of 29 saved events, with a disk for each store and with one for all of `dir`.

**Cause.** A bare mount point looks like a replaced disk, on which a store must start.

**Fix.** A store notes the mount point of its folder in the places that are not on that disk: the machine's `addresses-v1`, and the credentials folder, without which no node starts.
It refuses to start while its folder lies under a noted mount point at which nothing is mounted. Any disk there will do, so a replaced disk or machine needs no word from the operator.
A mark on the disk itself lets through a folder whose files were moved off the disk.

**Tests.** `internal/node/mounts_test.go`.

**Cost.** A store whose disk is taken away for good starts only once the notes are removed, which the refusal says. The older `late_disks_*.py` that use mounts now meet this refusal, and no longer reach the ledger's defences; `standins_test.go` does.

**Not chosen.** Refusing every blank start: the manual promises that an empty disk will do.

## Stores with no note

That fix missed a store that has never run, one that last ran under an earlier release, and one with `dir` on the disk and read-only credentials. `stores3/late_disks_with_no_note.py` lost 29 of 29 saved events in each case.

**Fix.** The ledger records each store's mount point too, and an empty store takes no write until the ledger has accepted it, unless its folder is itself a mount point. The ledger refuses it if that mount point is bare, or if only an earlier release has seen the store.
A write-off of the refused store gives the disk up. A store that is waiting exits when a disk is mounted over its folder, so that it is restarted on that disk.
No ledger knows a store that has never run, and control's disk may be the same one. So a store also refuses to start under a bare mount point that `/etc/fstab` lists, and its unit requires the mounts above its folder.

The mark in the folder is now rewritten at each start. Before, files that had been moved off a disk could pass for a later disk that was mounted over them, as the tester of the fixes saw by reading.

**What failed.** At first a retired store that had been emptied was not checked, though it can be taken back (`fixes7/emptied_stores_under_bare_mount_points.py`, by the tester of the fix).

**Tests.** `ledger/mounts_test.go`, `TestAnEmptyFolderTakesNoWriteUntilTheLedgerHasAcceptedIt`, `TestAStoreWithNoNoteDoesNotStartWhereTheMachineIsMeantToMountADisk`, `TestFilesThatWereMovedOffADiskDoNotPassForALaterOne`.
They replace the expected failure, which asked a store to know this alone.

**Cost.** An empty store takes no writes while control is down. One that is emptied during the upgrade, or replaced by a machine with no disk at the old mount point, needs `node absent` and `node present`. A store's report and its record each have one more field.

**Not covered.** A disk that the store has never run on, and that neither `/etc/fstab` nor a mount unit names: nothing then says that there is one.
