# A disk has an identity, and is a store

## The problem

A store was [known by the number in its folder's name](known-by-its-disk.md), and an empty folder could mean a new disk, an unmounted disk, or another machine at an old address. The code told these apart by comparing mount points, bind mounts' paths and positions in the site file. Each guess had its own bug, and the manual's remedy was "remove the notes that the store names". Twelve disks needed twelve processes, mounted under their site-wide numbers.

## The design

A label with a random ID says that a place has a disk, and which. The ledger records the ID of each store's disk. A place without a label takes no data. It is formatted without an operator only if no disk can be missing from it. [The manual](../docs/disks.md) has the rules.

Two guesses in the ledger existed because a number, once given to an empty disk, shut out the disk that had had it. With IDs such a disk simply runs under the number of its new place, and its inventory brings its copies back. So both guesses went, with the one that an edited entry is the same store.

## Options

None of the rejected options was built.

| Question | Rejected | Chosen |
|---|---|---|
| Does a new disk get a new number? | Yes. Each replacement would leave a dead member to write off, and `store-2` would no longer keep its files in `store-2` | It takes the number of its place. The ledger's rules for a store that has lost its files are the best tested that it has |
| One port for a process, or four for each disk? | One. Every request would have to name its disk, in readers too | Four for each disk. Writers, readers and repair did not change at all |
| Who remembers that a place has had a disk? | Only control: with control's disks lost too, bare mount points would become a new site. Only the machine: its notes may be on the missing disk | Both |
| Is an emptied ordinary folder a missing disk? | Yes. That is the simplest rule, but it breaks every local cluster and script that empties a folder, and protects nothing | No, if the note about it is on the same mount, or control knows that it was on the root file system |
| Tell file systems apart by `f_fsid`? | From memory, XFS derives it from the device number, which can change at a reboot | Compare two mounts only at one moment, and record the answer |

## What stayed

- The look at `/etc/fstab`. Nothing else protects a place at its very first start.
- The check for a clone, which has its original's ID.
- The choice of a folder for a store without `disks`, after the site file's numbers have shifted. Existing site files need it. It now only picks a folder, so a wrong choice leaves a store silent and confuses no identities. Its three refusals became one warning.

## A wrong guess

I expected the check for clones to carry over unchanged. But an entry at a store's former address now gets a member of its own, so the address counted as listed, and the clone there was accepted once the real disk was down. `TestAStoresOldMachineNeverOustsIt` caught it. A leader that has heard the newer disk now refuses the clone.
