# A store wrote under the mount point of its disk

Stores that started before their disks were mounted took a run on the bare mount points. The next boot covered it with the disks, and it counted as destroyed.

**Found by** the tester of the stores, as what an [earlier fix](a-manifest-on-a-bare-mount-point.md) left. `late_disks_hide_a_run.py` lost 29 of 29 saved events, with a disk for each store and with one for all of `dir`.

**Cause.** A bare mount point looks like a replaced disk, on which a store must start.

**Fix.** A store notes the mount point of its folder in the places that are not on that disk: the machine's `addresses-v1`, and the credentials folder, without which no node starts.
It refuses to start while its folder lies under a noted mount point at which nothing is mounted. Any disk there will do, so a replaced disk or machine needs no word from the operator.
A mark on the disk itself lets through a folder whose files were moved off the disk.

**Tests.** `internal/node/mounts_test.go`.

**Cost.** A store whose disk is taken away for good starts only once the notes are removed, which the refusal says. The older `late_disks_*.py` that use mounts now meet this refusal, and no longer reach the ledger's defences; `standins_test.go` does.

**Not chosen.** Refusing every blank start: the manual promises that an empty disk will do. Letting control remember the mount: a blank store could then take no writes while control is down, and control's own disk may be missing too.

**Not covered.** A store that has not yet run on its disk under this release. And `dir` itself on the disk, with read-only credentials, started by something other than the systemd units, whose `StateDirectory` requires the mount.
