# A changed copy of a model went on deciding

A mapped model was overwritten on a farm node, and about 130 of 1,634 signal events were rejected. If the file kept its time of modification, 1,349 were.

**Found by** the tester of the releases.

**Cause.** The node looked once a second, only at times of modification, and kept the results that it had meanwhile.

**Fix.** A batch's results count only if the copy is found untouched after it. The check also covers the time of the last change of status, which no program can set back. If only that time has moved, the file is hashed, so that a `chown` does not cost a farm its workers. A copy with over 64 files and folders is watched with inotify, and looked at after a notice and once a second. The node also hashes the whole copy again and again, with a hundredth of a core.

**Test.** `TestAChangedModelDecidesNothing` and `TestAWatchFindsDamageThatChangesNoTime`.

**Cost.** Up to 64 calls of `lstat` for each batch under a release, which was not timed, and 1% of a core for each release in use.

**What remains.** Bytes that a faulty disk or memory changes are found only by the next hashing. In a large copy, a write through a mapping is found only by the next look. A copy in sealed memory would close those gaps, but code opens its files by path, so that needs a mount namespace, which many sites forbid.

## How far the rest can be cured (W6)

**Faulty memory: no check on the node can.** An algorithm may copy its model into memory of its own, in any form, beside state that rightly changes. Take a node on which a bit of that copy has flipped, and a sound one whose algorithm has itself written that bit. Their files hash alike and their memories are equal, so no inspection tells them apart. Running the sample misses any weight that the sample does not use. The only witness is the same event in another copy of the model, so every event would have to be judged twice, on a farm of twice the size. Memory with error correction is the cure.

**A faulty disk: a cure exists, and is not built.** Bad bytes reach a worker only if Linux has dropped a verified page and reads it again. Two ways were considered, and neither was tried:

- Locking the copy in memory needs a limit that ordinary users lack, and up to 16 GiB for each release.
- The node could map the copy, look after each batch for pages that have gone, and hash their files again. Linux drops a release's unused pages as a matter of course, so the beam would then wait for that hashing. Sums of small parts would bound the wait.
