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

**A faulty disk: cured where the node may lock the copy.** Bad bytes reach a worker only if Linux has dropped a verified page and reads it again. So a node now locks the files of each release that it uses in memory, up to an eighth of the machine's memory and 16,384 files. The supplied systemd units lift the limit on that.

- **On real processes,** we changed a model's byte in the image beneath a farm node's file system, and dropped its cached pages. Before the fix, 19 of 714 signal events were rejected. With it none were, 3 times of 3.
- **The test** is `TestAHeldCopyIsNeverReadFromItsDiskAgain`, which failed without the fix. `TestAChangedModelDecidesNothing` still shows that a locked file which is overwritten is noticed.
- **The cost** is that the unused parts of a release take memory too.
- **What failed** was a way that needs no lock. The node can map the copy, and look in `/proc/self/pagemap` after each batch for pages that have gone. A prototype did see pages that had been dropped and read again. But each look took 16 ms for a model of 500 MB, which is longer than a batch.
- **The tester of the fix** saw that the eighth ignored a container's limit on memory, so a large release could have got its node killed. The lower of the two now counts: `TestLockingLeavesAContainerMostOfItsMemory`.
- **The race detector** found that the locking read a list of files which sealing went on to sort. A copy now has its own list: `TestACopyKeepsItsListOfFilesWhileItsReleaseIsCompleted`.
- **What remained** was any file that the node may not lock. [Those are now watched](../decisions-that-depended-on-the-worker.md#a-disk-where-the-node-may-not-lock-memory).
