# A changed copy of a model went on deciding

A mapped model was overwritten on a farm node, and about 130 of 1,634 signal events were rejected. If the file kept its time of modification, 1,349 were.

**Found by** the tester of the releases.

**Cause.** The node looked once a second, only at times of modification, and kept the results that it had meanwhile.

**Fix.** A batch's results count only if the copy is found untouched after it. The check also covers the time of the last change of status, which no program can set back. If only that time has moved, the file is hashed, so that a `chown` does not cost a farm its workers. A copy with over 64 files and folders is watched with inotify, and looked at after a notice and once a second. The node also hashes the whole copy again and again, with a hundredth of a core.

**Test.** `TestAChangedModelDecidesNothing` and `TestAWatchFindsDamageThatChangesNoTime`.

**Cost.** Up to 64 calls of `lstat` for each batch under a release, which was not timed, and 1% of a core for each release in use.

**What remains.** Bytes that a faulty disk or memory changes are found only by the next hashing. In a large copy, a write through a mapping is found only by the next look. A copy in sealed memory would close those gaps, but code opens its files by path, so that needs a mount namespace, which many sites forbid.
