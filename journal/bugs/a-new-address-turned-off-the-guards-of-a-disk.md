# A new address turned off the guards against an old folder (M13)

**Found by** the tester of the buckets and disks. The store machines got new addresses together with a disk over their `dir`. When the disk was late, the old folders were served even with control up, and 6 closed blocks were lost.

**Cause.** A note's name depends on the machine's address, so the store found no note, and took that for a reason to trust the folder. Control compared a store's mounts only if it called from its former address.

**Fix.** A missing note [is no longer proof](a-missing-note-counted-as-proof.md). A store takes over the notes of its folder that name its disk, or a host that has left the site file. So a blank mount point is not formatted after a new address either. Control compares the mounts at any address.

**Rejected.** A name without the address would be simpler. But machines may share a folder of notes, and the previous program would not find its notes after a rollback.

**Tests.** `TestAPlacesNotesFollowItsMachinesAddress` and `TestANewAddressOrAHiddenProofGetsNoOldFolderServed` failed without the fix.

**Cost.** A store whose files are copied to the same path on another machine is treated like one that stayed. If the mounts differ there, control may ask for `KESTREL_NOTES`, or for the note to be removed.
