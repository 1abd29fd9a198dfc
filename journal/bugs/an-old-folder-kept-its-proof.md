# An old folder kept its proof (M13)

**Found by** the author of [the stores' proofs](a-missing-note-counted-as-proof.md), who listed it as something that cannot be seen. We showed two cases on real processes. A store's `dir` was copied to a disk that was mounted over it. Under beam, control was killed, and the store restarted without that disk. The old folder took 10 segments in 8 s.

| Case | Cause | Fix |
|---|---|---|
| `KESTREL_NOTES` was changed at the move, and is set back | The old folder's twin still lay in the former folder | A start that has another folder for its proof removes the twin from the former one |
| The notes are restored from a backup from before the move | The restored twin had the right contents | The first note records when the twin's file was made, and a copy is made later |

In both cases the old folder now takes nothing, and a sound store still takes data with control down.

**Rejected on paper.** The twin's inode number would do on more file systems, but ext4 soon gives a freed number out again. Its time of change moves with a `chown`, and with the rename after a new address.

**Tests.** `TestAnOldFolderHasNoProofThoughTheNotesAreSetBack`, and the case of a backup in `TestAnOldFolderHasNoProofWhateverBecomesOfTheNotes`.

**Cost.** The note has one more key, which the previous program ignores. A sound store whose notes have been copied or restored waits for control once.

## What is left

The old folder keeps its proof if the start on the disk could not remove the twin, and `KESTREL_NOTES` is then set back. That is so if the new mount hides the former folder of notes, or if `dir` was copied without its notes. It also keeps it if the notes' file system is rolled back to a snapshot, or does not record when a file was made, and they are restored. `TestOpenBugAnOldFolderKeepsAProofThatTheDiskHasHidden` shows the first.

No fix on the store's own machine is possible. Every file that it can reach is then just as it was before the move, when the same start had to take data with control down. Whatever the start on the disk wrote is on the missing disk, or in a folder that is no longer named. It could reach below its own mount only with root's rights.

Other machines may still be witnesses, so a fix is possible in part, and has not been built. The orders could name each store's mount, and writers could refuse a store that gives another. That needs new fields in the orders and in the stores' greeting. It would fail only when no running node has orders from after the move. Control refuses the old folder as soon as it is back.
