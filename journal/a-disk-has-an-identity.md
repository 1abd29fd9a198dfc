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

## 2,400 stores

A site of 200 machines with 12 disks each has twelve times the stores that anything had been tried with. They make 12,000 reports a second, in 1,000 requests, since the disks of a process wait for the same multiples of the period and their calls are sent as one. `BenchmarkManyStores` has the ledger take those reports. The figures are of single runs on a busy machine.

| What grew with the stores | Before | Change | After |
|---|---|---|---|
| Each report counted the racks of all stores | 52 µs a report, or 62% of the leader's lock | Stop at the second rack | 2.5 to 4.2 µs |
| The orders list every store twice, and go to every node | 372 KB | Write a machine's disks as one item; send stores no lists | 39 KB |
| Each store that joined or left revised the orders | 2.7 ms a store | Revise once for each commit | Once for each machine at most |
| A new leader looked at every store for each report, until it was current | 1.4 to 1.7 s in all | Look at each tick | Not seen in the total |

Together the last two took the first second of a new leader, with 2,400 stores joining, from 13 s of processor time to 1.3 s. Part of that gain is the batching itself, since the first benchmark committed after every report.

A segment's name had eight bits for its standby store, so one pair in 256 would have had both copies bypass the cache. It now has sixteen where they are needed.

## What stayed

- The look at `/etc/fstab`. Nothing else protects a place at its very first start.
- The check for a clone, which has its original's ID.
- The choice of a folder for a store without `disks`, after the site file's numbers have shifted. Existing site files need it. It now only picks a folder, and still refuses to start empty beside data that may be its own.

## Wrong guesses

I first took a note on the place's own mount as proof that the folder had been emptied. But if a disk is later mounted over the whole of `dir`, that note comes to light again whenever the disk is missing. So on the root file system, where nearly all bare mount points lie, the store asks control instead.

I expected the check for clones to carry over unchanged. But an entry at a store's former address now gets a member of its own, so the address counted as listed, and the clone there was accepted once the real disk was down. `TestAStoresOldMachineNeverOustsIt` caught it. A leader that has heard the newer disk now refuses the clone.

I also turned that refusal to start empty into a warning, since an unserved folder seemed only to make a store silent. A trial in which two machines of different racks handed their addresses to new ones showed otherwise: 28 of 74 saved events could be read, with every disk in place. The refusal is back.

The member that stands for a new entry also held up `recover`, if the site file had given a machine a new address while control's disks were lost. The recovered ledger now follows such disks before it decides whom to wait for.

## The wait that stays

One wait remains, and is new. Suppose that a machine is replaced by an empty one under another name, another rack gains an empty machine, and control's disks are lost, all at once. `recover` then waits for the first machine's stores, or for `--lose-data`. Nothing shows that those disks are gone; the old code only assumed it from the entry's position.

I later looked for a rule that would end this wait, and there is none. Take two histories that begin with the same mirror.

1. A machine in rack A is scrapped, an empty one is added to rack B, and control's disks are lost.
2. A machine is added to rack B. Then all stores are switched off, except that one and the machine in rack A. A run is taken on those two, which is allowed since they are in two racks. The disk in rack B is then emptied, the machine in rack A is switched off, the other stores are switched on, and control's disks are lost.

The stores that answer say exactly the same in both. In the second, the silent machine has the only record of that run's decisions. So `recover` must wait in both, and this is now a stated limit. It has become rarer, because control [writes a scrapped machine's stores off](going-on-with-dead-hardware.md) after half an hour, and a recovery does not wait for those.

## Notes, clones and ordinary folders

This detail comes from [the manual](../docs/disks.md), which keeps what a user must know.

If the site's `dir` is itself on the disk, the store keeps a second note among the credentials. Control keeps a note too, and raises `node_mismatch` for a store that returns without its mount. A store that can write no second note [takes no data until control has answered](bugs/an-old-folder-took-data-while-control-was-down.md), and nor does one whose folder `e605018` or an earlier program was the last to serve.

An ordinary folder cannot be unmounted. So if a store without `disks` had its folder on the same file system as `dir`, and finds only that folder emptied when it starts, it formats the folder again. So does a wholly new machine, if the store was and is on the root file system.

If you add a disk at a new mount point after you have removed one, control forgets the removed store, and the new disk gets a name of its own.

| The disk | What happens |
|---|---|
| A clone of another disk, label included | Nothing shows which of the two is the original, so neither is shut out. The one that is running keeps the store's name. Within a few seconds the other gets a new ID, and runs as a store of its own under the name of its place. The files on both count, and surplus copies are deleted. So do not mount a backup in a listed place unless you want it used |
