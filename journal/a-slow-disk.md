# The whole job at 80% of the roofline, on a disk that stalls

## The problem

The aim is to take `bench/rate/reference.yaml` at 80% of [the roofline](parking-and-waking.md#roofline), with the stores on the disk. At 70%, `f2fe9f4` had passed one fill of three and a later program none. With the stores in memory, 80% had passed.

Earlier attempts compared only whether fills passed, which took a minute for one bit of information. This time we wrote `bench/rate/timeline.py`. For every second of a fill, it shows how long slices spent in each stage, and how busy the processors and the disk were. It showed three separate causes, one behind the other.

All fills here ran on 32-core virtual machines with Zen 3 processors, which have no AVX-512. Their roofline was 167,000 to 172,000 events/s, and memory's bandwidth set it.

## First cause: the generator read each byte of the ring before writing it

The roofline assumes that the rings are written past the cache, as a readout card would write them. The synthetic detector did that only with AVX-512. On other processors it used ordinary stores, which read each cache line from memory first. That added a fifth crossing of memory to the four or so that each byte makes. Nobody had noticed, because all profiles had been taken on a machine with AVX-512.

The generator now has an AVX2 routine too. The events' bytes are the same.

| | Before | After |
|---|---|---|
| `BenchmarkEmit` with 60 boards and AVX-512 switched off, ns for a fragment | 55 | 27 |
| The generator at 138,000 events/s, CPU-s/GB, in two fills each | 0.42, 0.42 | 0.20, 0.21 |

That frees 3.6 cores. It is a gain for the benchmark only: a real detector does not use the nodes' processors.

After this change the processors were no longer the limit. In fills of 8 s with no faults and with the overload ladder switched off, the site kept up with about 90% of the roofline in four fills of five.

## Second cause: a slow disk got more syncs than a quick one

In whole fills, the median write now sometimes rose from 30 ms to 150 to 300 ms, for seconds on end. Every failure in six fills began in such a spell. The disk was then taking only 500 to 800 MB/s, although the roofline's probe had measured 1,700 to 2,600.

A store syncs each open segment at most once in 20 ms, and the parcels that arrive meanwhile share that sync. But if a sync itself took over 20 ms, the next one was due as soon as one more parcel had been read. The parcels that had queued in the socket then got one sync each. A builder sends 55 parcels a second, so its queue grew whenever syncs took over 18 ms. On a model of such a disk, 40 queued parcels took 40 syncs.

Three changes were kept.

1. **A sync that is due first takes in what is waiting in the socket**, up to the same 2 MiB as before.
2. **Builders go on packing parked events for 5 s** after their queue was long. They used to stop as soon as packing had shortened the queue, so the disk was always kept near its limit. At 135,000 events/s it now takes 770 MB/s, where it took up to 1,100. That costs the farm about 0.04 CPU-s/GB, and saves the stores 0.03.
3. **A store puts off deleting spent buffer segments** while its syncs take over 20 ms. It does so for at most 15 s, and only while its buffer is under a fifth full. The probe below shows why.

These are whole fills at 133,333 events/s, which was 80%. They ran on one machine, in the order 3, 2, 1, 1, 2, 3. Its host kept 2 to 7 of its cores on average. The worst write leaves out the seconds in which a paused builder resumed.

| | Changes | Worst write, ms | Worst residence, ms | Passed |
|---|---|---|---|---|
| 1 | Packing goes on | 625, 778 | 914, 911 | 2 of 2 |
| 2 | And queued parcels share a sync | 223, 412 | 744, 689 | 2 of 2 |
| 3 | And deletions wait | 274, 251 | 1,875, 668 | 1 of 2 |

The fill that failed was the machine's first, and its host kept up to 11 cores. Its writes were quick, and it was short of processors. Two fills each are too few to show what the third change gains in a fill, so the case for it rests on the probe. Packing was not measured alone under today's ladder. Under the earlier one, the one fill without it reached 1,900 ms, and two with it reached 637 and 1,123. Those two packed every parcel, and were allowed to put stage two off for longer.

### What the disk can take

`bench/rate/diskprobe.py` writes as the stores do, as fast as it can, on an otherwise idle machine. The disk became slower from one round to the next.

| Way | MB/s in three rounds |
|---|---|
| **New files, which are deleted later** | 1,913, 1,672, 1,432 |
| New files, which are never deleted | 2,097, 2,054, 2,138 |
| Old files written over | 2,967, 2,719, 2,621 |
| Old files zeroed with `fallocate`, and then written over | 1,729, 1,381, 1,137 |
| Parcels four times as large | 2,166, 1,768, 1,881 |
| Blocks reserved with `fallocate` | 1,659, 1,654, 1,125 |
| Every copy written directly | 1,745, 1,617, 1,142 |
| Every copy written through the cache | 1,554, 1,431, 1,039 |

So deleting takes up to a third of this disk's time, because its file system discards the freed blocks.

Writing over old files would gain most, and is the next thing to build if a disk is the limit again. It is still not built, for [the same reason as before](parking-and-waking.md#reusing-files): after a crash, a store could no longer tell a torn write from damage.

Writing both copies directly was tried in two whole fills, and both failed, with 1,052 and 1,079 ms. Stage two then reads from the disk, which adds half to its load.

## Third cause: the ladder climbed too early, and never came down

This is the only regression since `f2fe9f4` that we found. The ladder had been changed to react to a measured shortage. A stall of one second now started it when the oldest event was 0.6 s old, although the site had a spill. On one machine, building in two steps saves almost nothing, so the dispatcher's estimate for whole events stayed too low, and it shed until the fill ended.

With a spill the ladder now waits as long as it used to, and it [tries whole events again](../docs/overload.md#coming-down-again). The fills of the table above have that change.

The other suspects were a third copy of the archive, the boundary to physics code, and larger slices. We did not test them one by one. Processor time had been the same for both programs (1.85 to 1.96 CPU-s/GB against 1.87 to 1.93), and slices with eight readouts are no larger than before.

## The idle fifth is not Kestrel's

A site that falls behind still leaves 5 to 7 of 32 cores idle. We had assumed that some limit in Kestrel left the threads without work. It is the opposite. By the kernel's own counts, 28 to 50 threads were on average ready to run and waiting for a core, while each core was idle for 10 to 30% of the time. So the kernel does not bring ready threads and idle cores together quickly enough. We did not find out whether the guest's scheduler or the host's is at fault.

Each of these variants ran once, for 8 s at 153,000 events/s. They were settings of constants, and none was kept. The table leaves out the machine's first fill, which fell far behind with 12 cores idle. A first fill is often the slowest, because the host has yet to back the machine's memory.

| Variant | Idle cores | Threads waiting for a core |
|---|---|---|
| Unchanged, four times | 5.9 to 6.3 | 28 to 38 |
| Six slices for each builder, not three | 5.8 | 46 |
| Four threads for each farm node, not two | 5.6 | 50 |
| Two judging processes for each farm node, not four | 6.0 | 29 |
| Nodes held to groups of eight cores | 5.2 | 40 |
| Each farm node held to two cores, and each pair of readouts to two | 15.4, and the site fell far behind | 18 |
| `SCHED_BATCH` | 8.0 | 34 |
| Slices of 40 MiB, in pieces of up to 6 | 6.2 | 32 |
| Generator rounds of 40 ms | 7.1 | 30 |
| Stores in memory | 4.4 | 47 |

`kestrel plan` therefore counts only four fifths of [a shared machine's](planning-one-machine.md) cores.

## The rules as built

This detail comes from [the manual](../docs/storage.md), which keeps what a user must know.

A store syncs each open segment at most once in 20 ms. Parcels that have queued meanwhile share the next sync, up to 2 MiB. Two more things relieve a disk that falls behind:

- A builder that has 2 MiB of parked events waiting for the stores packs its parked events to 70% of their size, for the next 5 s.
- While a store's syncs take over 20 ms, it puts off deleting the buffer segments that stage two has finished with. It keeps each for at most 15 s, and only while its buffer is under a fifth full. Those segments still count towards the buffer's fill.
