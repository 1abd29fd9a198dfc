# A missing note counted as proof of a disk (M13)

**Found by** the tester of the buckets and disks. The stores' `dir` was copied to a disk that was mounted over it. Their second notes were on a tmpfs, or on another disk. After a reboot with control down, the disk was late and the notes were gone, or late too. The old folders took 32 files, and 9 of 17 blocks were damaged.

**Cause.** [The first fix](an-old-folder-took-data-while-control-was-down.md) trusted a folder if a second note *could have been* written and none was found. A sound folder left nothing there, so it looked just like an old one whose warning had been lost.

**Fix.** A store now needs positive evidence. Each start writes a twin of the first note into the folder of the second notes, and the next start must find it unchanged, in the same folder. A start on the real disk replaces the twin, so an old folder finds another or none, and waits for control. A start that control has not accepted leaves no proof. This one rule, `Place.Proven`, replaces the two cases of waiting.

We closed two more holes of the same kind. A missing first note passed for one that an operator had removed, which ends control's refusal. An empty stub beside the note now tells the two apart. And if new mounts covered both the store's folder and its notes, the old folder would keep its proof. The machine and the ledger both record where the proof lies, and refuse such a move.

**Rejected.** Refusing notes on a tmpfs would not cover a late disk. Writing the second note itself at every start would make a store whose `dir` was deleted on purpose wait for a format.

**Tests.** `TestAnOldFolderHasNoProofWhateverBecomesOfTheNotes`, `TestAPlaceWithoutNotesHasProofOnlyIfItIsADisk` and `TestADiskIsRefusedIfANewMountHidesTheOldFoldersProofToo` fail under the old rule. `TestASoundFolderKeepsItsProof` has the other side.

**Cost.** A store that is not a whole disk takes no data until control has accepted it, at its first start with this program and whenever its notes have been lost. Each store has two more small files, and its record in the ledger has one more field from site version 4.

**What cannot be seen.** An old folder keeps its proof if `KESTREL_NOTES` is set back to the folder that it had before the move, or if that folder is restored from a backup. Control still refuses it.
