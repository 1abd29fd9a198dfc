# A farm node whose folder was deleted never worked again

**Cause.** The cache of releases made only the last folder of its path. With that mended, the script still failed: stage two had met the vanished copy, and refused the menu for 30 s although the node had a sound copy again after 14 ms.

**Fix.** The cache makes the whole path. A copy that changes while it is in use is refused for a second. Other causes keep the 30 s, so that a farm does not fetch a release that is damaged on the stores again and again.

**Tests.** `TestACacheMakesItsNodesFolderAgain` and `TestAChangedCopyHoldsStageTwoUpOnlyForAMoment`.

## Each restart left two files

Every process writes its own snapshot of metrics, and `fill` adds them up. A new process now sums the earlier ones into the last of them, which names the files that it includes, and then removes those. So a reader or a crash in between counts nothing twice. The test is `TestRestartsLeaveNoTrailOfSnapshots`.
