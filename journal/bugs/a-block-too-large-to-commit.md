# A block whose counts exceeded 32 MiB never closed

Control refused the archive's commit for its size, every time.

**Found by** the fixer of [wide menus](wide-menus-outgrow-commits-and-requests.md), by reading.

**Cause.** A block has counts for every line under each of its settings, so nothing bounds them. The request had a limit, and behind it the block's one record had to fit a transaction of etcd.

**Fix.** A task's commit has no limit, since only nodes may send one. The quorum stores a value of over 8 MiB in parts, in one commit (`quorum/parts.go`). Mirrors and manifests already went in pieces.

**Tests.** `TestATasksCommitIsNeverRefusedForItsSize`, `TestARecordMayBeLargerThanATransaction`. `TestALaterFenceStopsEveryCall` used a long value to make a commit fail, and now uses a long key.

**Cost.** The leader holds such a commit in memory. No real block of that size has been tried.
