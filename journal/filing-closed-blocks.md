# Keeping past fills out of the leader

## The problem

Nothing removed a closed block. The 12-hour simulation showed that only as a remainder at its end, so we wrote `BenchmarkManyFills`, which
takes fill after fill without a beam. After 64 fills a leader had 2.8 GB of heap and took 63 s to start, and etcd had 2 GB. The quota was good for about 240.

A closed block costs two records. Its own never changes, and is easy to move. The other says which stores have its archive. That one is the
difficulty: every inventory is held against it, every silent store looks it up, and an archive that has none is deleted as garbage.

## Options

Figures are for each fill of 43,200 blocks on 200 stores. The first and last rows were measured. The others are arithmetic on their record sizes, and were not built.

| Option | Heap | Change of leader | etcd | Verdict |
|---|---|---|---|---|
| Keep everything | 43 MB | 1.0 s | 31 MB | |
| Blocks of 10 s | 4.3 MB | 0.1 s | 3.1 MB | Already a setting. Prescales and menus then change ten times as slowly |
| Pack both records, and keep them in memory | 3.5 MB | 10 to 20 ms | 3.6 MB | Simplest, but 7 GB of heap by the time that the quota is full |
| Pack the blocks out of memory, and keep 32 bytes for each archive in it | 1.4 MB | 2 ms | 3.6 MB | Needs no sums. Still 2.8 GB |
| Merge a fill's archives into a few large ones | Little | Little | Little | Writes 15 TB again, twice, and one damaged copy then costs terabytes of repair |
| Move the packed records to the stores, as segments | 0.07 MB | 0.4 ms | 0.03 MB | See below |
| **Pack both into records of etcd that a leader does not load, and keep a sum for each store and page** | 0.074 MB | 0.4 ms | 3.6 MB | Built |

Moving the records to the stores was the original design, and only it or merging makes etcd's file nearly constant. But the list of what to repair would then
be on the stores that have just failed. Losing both copies of one page would lose track of 4,096 intact archives, and listing blocks would need stores to be up.
Every read would also cross the network, so each of the ledger's steps that needs one would have to stop and resume. A read from the leader's
own etcd can simply be a function call. At 200 fills a year the quota lasts ten years, so we kept the records there.

## What makes it sound

- An archive is in memory or in a page, never both, and moves in one commit. Repair was not changed: it sees only those in memory.
- Pages go by the archive's name and not by block, because an inventory is sorted by name. It can then be summed page by page as it arrives.
- Nothing is filed during an inventory. That list may be older than a copy, and would disown it.
- A page is checked before anything enters or leaves it, so a piece of inventory always meets the entries of its own time.
- Checks pause while 16,384 archives wait for copies. A lost rack has a fifth of all archives, and taking them all out would bring the old heap back.
  The price is that `unreachable` can be late, so `kestrel node absent` refuses while any are `unchecked`.

The sums use SHA-256. The ledger's CRC-64 was at hand, but it is linear, and these names differ in few bits.

## Results

One run each, on a shared 32-core AMD EPYC.

| Fills | Heap, MB | Read and rebuild, s | etcd, MB | A member restarts, s |
|---|---|---|---|---|
| 1 | 45 → 2.9 | 0.62 → 0.01 | 37 → 17 | 0.4 → 0.3 |
| 16 | 692 → 3.8 | 11.9 → 0.01 | 511 → 74 | 11 → 0.8 |
| 64 | 2,763 → 7.8 | 63 → 0.03 | 1,998 → 245 | 45 → 2.9 |
| 256 | 22 | 0.11 | 927 | 9.2 |

The version 1 program took a real fill of 5,000 blocks. The new one opened its folder, and the next leader loaded 924 records in place of 10,018.
`blocks`, `decisions` and `events` printed the same bytes as before. With one store's archives deleted, repair and the audit passed.

## What went wrong

**The simulation hardly reached the new path.** Only 6% of schedules saw a page wait for a check, since archives are filed late and faults come early.
With a second round of faults after the drain, 40% do.

**A count went stale.** An archive on two silent stores is counted as unreachable and stays filed. If a third store then showed a copy, it was taken
out but stayed counted, and the alarm never cleared. The first 20,000 seeds passed, and the code was merged; 3 of the next 200,000 failed. No data was at risk.

**Two guards had no test.** Of seven that we removed by hand, two failed nothing: dropping the pieces of an outdated inventory, and holding back a scrub's end. Each has a test now.

**Drained runs kept their room.** A run's map of open blocks and its set of claims stayed as large as at their busiest, until the leader changed. They are now made afresh with its last volume.

**A wrong guess on restarts.** A member took 4.0 s to restart on 64 fills, and we blamed the benchmark, whose bulk load stayed in etcd's log. With a snapshot it is
still 2.9 s, so most of it grows with the file.

What still grows besides is the stores' inventory to each new leader, by 23 ms of the ledger's time a fill. Stores could send the sums themselves, at the cost of knowing the pages' bounds.

## Does control keep up at twice production?

It had closed 1.99, 1.97 and 1.79 blocks a second of 2. That came from the two ends of 15 s on a machine with a load average of over 70, so 1.79 was
three blocks short, and said nothing of a trend. The benchmark now counts open blocks each second for a minute. On a machine of its own they never
passed 49, in three runs of each version in turn. There was no bottleneck to fix at this load. We did not reproduce the 1.79.

| Speed | Before filing, blocks/s | With filing |
|---|---|---|
| 2 | 2.01, 2.00, and one whose figure was cut off | 2.01, 2.00, 2.00 |
| 6 | 5.56, 4.42, 4.70 | 5.09, 5.14, 4.28 |
| 8 | 3.76, 0.56, did not end | 2.12, 3.37, did not end |

The new version also kept up at speeds 4 and 5, in three runs each on a busy machine. Past its ceiling control does less, not the same: calls time out, and the leader can run out of its 20,000 open files. We did not profile that.
These runs are too short to file anything, so they show only that the rest is no slower.
