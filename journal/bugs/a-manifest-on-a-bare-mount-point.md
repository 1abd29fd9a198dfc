# Stores that started before their disks were mounted lost whole runs

After a reboot with every disk intact, finished runs could not be read, and the manifests that listed them were deleted.

**Found by** the tester of the stores: `late_disks_lose_finished_runs.py` (96 of 96 saved events) and `late_disks_lose_the_manifest.py` (171 of 171).

**Cause.** Without the disks, the ledger wrote the archives off and filed the damaged blocks. Their only records thus went into a manifest on the bare mount points, which the disks then covered.
The earlier manifest, on the real disks, was deleted because the ledger had no record of it. `run list` also counted such blocks as damaged twice, and showed 18446744073709551613 complete.

**Fix.**

- Blocks that lack something are filed only with a copy of the manifest on a store that has kept its disk since their fill began. If there is none, they stay in control's database (`hangsOnOldDisks`).
- A manifest with no record is deleted only while every later one is on two racks.
- A volume records a checksum of its blocks. If its manifest is destroyed, an earlier one with that checksum stands in (`standins.go`). That covers a rolling reboot without disks, in which repair keeps up and nothing looks damaged.

**Tests.** `standins_test.go`.

**Not chosen.** Never filing a damaged block. After the loss of two stores nearly every volume has one, so control's database would have to hold the site's whole history.

**Cost.** After all stores have changed their disks, up to 196,608 blocks stay in control's database until they are whole again. Members' and volumes' records have one more field each.

What was written while the disks were missing stayed under the mount points, until [a later fix](a-store-writes-under-its-mount-point.md) kept stores from starting there.
