# A stale clone shut its original out

## What happened

A trial cloned a store's disk, label included, and mounted the clone in another slot. Control refused the clone while the original ran. After a power cut the clone's machine booted twelve seconds before the original's. Control took the clone for the disk having been moved, and then refused the original as "an older copy". Another rack had lost its disks, so blocks closed as damaged although their files were on a running disk.

## The cause

Control tried to decide which of two disks with one ID was the real one, and refused the other. When the first of them calls, it cannot know: a disk that was moved looks exactly like a clone whose original is switched off.

## Options

| Option | Why not |
|---|---|
| Record how far each store has followed the ledger, and refuse a move by a disk that knows less | It costs a commit for each store every few seconds. It also misses parcels that were written while control was down, since no commit dates those |
| Remember the addresses at which a clone has been refused | It does nothing for a clone that has never called |
| Let the disk that knew more take the name back | The clone has taken writes meanwhile, so it would be shut out with last copies of its own |

None of these was built. Each still picks one disk, and once both have run, each may have files that the other lacks.

## The fix

Control picks neither. The disk that runs keeps the store's name. The other takes a new ID, and runs as a store of its own. The ledger already had that path, for a disk that was replaced and turns up again elsewhere.

Two things show that there are two disks and not one that has moved. Either the caller knows of no commit since the store moved, or both go on calling for two seconds. A wrong guess is harmless: the disk's files count under another name, and the old name is a silent store.

`TestNeitherADiskNorItsCloneIsShutOut` also has the reverse case, which had the same fault: a snapshot is put back in the store's own slot, and the original is mounted in another.

## A clone that reached a new leader first

**Found by** the tester of the record. A clone in another rack called a new leader before its running original did, and took the name. Both names then seemed to have lost files, in two racks, so some blocks ended in doubt.

**Cause.** A new leader accepted a move between listed addresses at once.

**Fix.** A move to another rack waits until the old address has called, or counts as silent. Within a rack the two disks can still exchange names, which casts no doubt.

**Test.** `TestADiskMovesToAnotherRackOnlyOnceItsOldAddressIsSilent`.

**Cost.** A disk that has really moved to another rack joins a new leader 5 s later.

## A recovery waited for running clones

**Found by** the tester of the record. With a clone in a listed place in each of two racks, `recover` waited for those places for ever, and advised `--lose-data`.

**Cause.** A clone got its own ID only from a current ledger, and the recovery waited for its word.

**Fix.** A ledger that is known to be stale gives the new ID too.

**Test.** `TestARecoveryHearsAClonedDiskAsAStoreOfItsOwn`.

**Cost.** None.
