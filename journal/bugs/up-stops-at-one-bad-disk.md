# `up` started no node if one disk was read-only or full

**Found by** the third tester of the operator's tools: `up_with_one_bad_disk.py`, and the same with `FULL=1`.

**Causes.** `up` gave up when it could not make one node's folder or open its log. It also wrote its copy of the site file anew at every start.

**Fix.** Such a node's log goes to `up`'s standard error, and the node itself reports its folder. An unchanged site file is not written again.

**Tests.** `TestAProcessRunsThoughItsLogCannotBeOpened` and `TestSavingAnUnchangedSiteNeedsNoRoom`.

**Cost.** None. A site file that has changed still needs a few kilobytes free, and `up` says so.

**What that left.** The fourth tester's `up_on_a_bad_system_disk.py` filled the disk of the temporary folder, through which `up` checked the site, and made `dir` read-only, where it opens its lock.
The check is now made in memory, and the lock may be opened for reading (`TestLayingOutASiteNeedsNoTemporaryFolder`, `TestAMachineIsLockedThoughItsLockCannotBeWritten`).
