# The farm's and the stores' share of the cost

## The problem

With 480 readouts the farm cost 0.96 CPU-s/GB on an EPYC, and stores and control 0.19. The roofline's probe needs about 0.66 for the same work. On a Xeon the disk was 95 to 100% busy at 145,000 events/s, and building in two steps carried only half as much again as whole events.

The changes below take **28% off the bytes that reach the disk, and a fifth off a builder's time in two steps.** With whole events they take 5 to 10% off the farm, which is no more than fills differ by. The farm is still well above the probe.

## How it was measured

All figures are from 16 cores of a Xeon (Emerald Rapids), whose other cores, memory and disk were busy with other work. The *half site* has 480 readouts, 15 builders and five stores, and takes 10 s of beam with no faults. Two fills of one program differed by up to 20%, which is more than any change gains. So we used two finer measures.

- **Variants side by side.** In one fill, each builder ran one of several variants, chosen by its number. Their costs for each event repeat to about 2%.
- **A function against the kernel's copy.** The copy from the sockets moves the same bytes in every variant, and slows down with the machine.

This is the half site at 60,000 events/s before the changes, in thousandths of a core-second over 6 s. The whole site had 64,000.

| Work | Samples |
|---|---|
| The kernel's copy from the sockets, at 6.9 GB/s | 6,300 |
| Verifying and keeping, at 29 ns a fragment | 5,000 |
| Loops over a piece's index, and the events' clocks | 1,350 |
| Frames, grants and Go's scheduler | 3,150 |
| Gathering, encoding and sending parked events | 1,600 |
| Stage two's reading | 900 |
| Sampling the boards' contents | 460 |
| The rest of the farm nodes, with the dispatcher | 3,550 |
| Judging: stage one; stage two | 5,300; 2,700 |
| Stores; control | 2,850; 2,500 |

The cores are hyperthreads, and complete about two instructions a cycle. A loop that only added up the index cost 1.3 ns an entry. So with one board in a record, every instruction for each record counts.

## What each change gains

| Change | Without | With |
|---|---|---|
| **A parcel of 2 MiB is always packed** | The stores wrote 524 to 529 MB/s at 65,000 events/s. The median write took 42 to 52 ms | 368 to 381 MB/s, and 28 to 40 ms |
| **One-board pieces write their offsets in columns** | Verifying took 0.76 of the copy's time | 0.50, and 0.05 to move the columns. Without AVX-512, 0.93 became 0.90 and 0.05 |
| **The kernel that verifies compares the clocks too** | 360 and 498 samples in `BenchmarkFill`, where the copy had 4,900 | Under 60 |
| **The index is added up with vectors** | 371 and 443 such samples | Too few to be listed |
| **The CRC takes four words a round** on processors without AVX-512 | A median of 43 ns a fragment in 15 short benchmarks, and 31 at best | 31, and 23 |
| **Scattered fragments are prefetched in one loop** | Stage one cost 0.109 CPU-s/GB | 0.096. Without AVX-512, both cost 0.122 |
| **A sample's fragments are prefetched** | 0.056 of the copy's time | 0.030 |
| **A scattered piece is verified in one run of the kernel** | In two steps, a farm node cost 0.381 CPU-s/GB | 0.297. One fill each |
| **A worker whose slices are far apart falls idle sooner** | Stage one's workers switched 4,900 times a second, and their monitor threads had 223 samples | 1,700, and 95 |

**Packing.** Builders packed for 5 s whenever they found 2 MiB [waiting for the stores](a-slow-disk.md). A builder with 480 readouts writes one parcel of 8 MB every 400 ms, and the last one is confirmed by then unless the disk is far behind. So packing began only at the disk's limit, and stopped again: in a fill at 145,000 events/s the disk swung between 830 and 1,200 MB/s. Packing and unpacking take about 1,040 samples. By the profiles, the smaller copies and writes give about as much back, so the farm pays and the stores gain.

**Columns.** The table of offsets has 4 MB and a row for each event, so each 250-byte fragment fetched and evicted one of its cache lines. [We had reckoned](where-the-time-goes-on-one-machine.md#what-each-change-gains) that columns could gain only 6 ns, and that is what they gain. A benchmark on one core showed almost none of it. Our first loop for moving the columns took one at a time and cost 3.9 ns an entry. Eight at a time cost 2.3. Each builder keeps up to three sets of columns, of about 6 MB each.

**Idle workers.** A worker waited for 100 ms in a system call that Go's runtime does not know of, so the runtime's monitor thread went on polling. That suits eight readouts, whose slices come every few dozen milliseconds. A worker now waits for only 8 ms if its last wait was long.

### All together

These fills of the half site at 65,000 events/s ran in turn, but for the last two. The new program also has that hour's changes to readouts, generators and acknowledgements. The last of those moved about 0.01 CPU-s/GB into the builders.

| CPU-s/GB | `97425caf` | With the changes |
|---|---|---|
| Farm, with both stages | 0.625, 0.624, 0.754 | 0.546, 0.623, 0.586*, 0.618, 0.581 |
| Stores | 0.059, 0.057, 0.073 | 0.043, 0.049, 0.049*, 0.049, 0.046 |

\* This fill fell behind, built a sixth of its slices in two steps, spilled 72 events and reached a residence of 1,154 ms. We did not find out why. The other fills stayed under 560 ms.

With eight readouts at 90,000 events/s, the farm cost 0.499 and 0.447 before, and 0.416 and 0.476 after. So no change could be seen.

## Why two steps gain so little

We forced the half site to build in two steps.

| | Bytes fetched | Farm | Readouts | Generators | Stores and control | All, CPU-s/GB |
|---|---|---|---|---|---|---|
| Whole events, at 60,000/s | 100% | 0.72 | 0.45 | 0.25 | 0.13 | 1.54 |
| Level 2, at 65,000/s, before the kernel took scattered events | 43% | 0.49 | 0.51 | 0.18 | 0.09 | 1.27 |
| The top level, at 90,000/s | 13% | 0.26 | 0.22 | 0.22 | 0.08 | 0.78 |

- **At the top level, half of the cost does not depend on the bytes.** The generators write every event, readouts take every mark, and stage one reads the same boards of every event. The protected streams are still parked. So two steps can at best double the rate on one machine.
- **At lower levels the second step was dear.** The events that it wants are scattered in ranges of one or two, and the builder started its kernel afresh for each range. Each start stored its arguments behind the copy's uncached stores, which we take to be why it cost so much: a fifth of a farm node's time. Each fragment also wrote to a cold row of the table. The kernel now takes a list of events, and such a step has columns too.
- **Readouts must copy scattered records,** where they lend whole ranges. At level 2 they cost more than with whole events.

## The disk

At 65,000 events/s the stores now write 368 to 381 MB/s, and two packed copies of the parked events are 362. So few bytes are left to remove. The disk as a whole took 3,200 to 5,400 writes and 600 to 1,100 flushes a second, with other work's among them. We did not count those by program.

A probe had twelve writers put three parcels of 6 MB in each file, as fast as they could. Half of them wrote past the page cache.

| Way | MB/s in each run | Flushes for each GB |
|---|---|---|
| **As the stores do:** a sync every 2 MiB, and new files that are deleted later | 1,264, 1,229 | 199 to 226 |
| One sync for a parcel | 1,363, 1,220, 1,215, 1,501 | 86 to 118 |
| The same, starting the write-back every 2 MiB | 1,429 | 92 |
| The same, with blocks reserved | 1,452, 1,300 | 88 to 95 |
| One sync, and nothing is deleted | 1,877, 1,821, 1,720 | 93 to 103 |
| One sync, in old files that `fallocate` has zeroed | 1,094, 1,319, 1,368 | 106 to 119 |
| One sync, in old files that are written over | 2,437, 2,226, 2,732 | 74 to 81 |

**Writing over old files would double what this disk takes.** It is still [not built](parking-and-waking.md#reusing-files), because salvage could no longer tell a torn write from damage. Zeroed files would need no change to salvage, and keep their blocks, but gain nothing. We do not know why.

**Fewer syncs** shorten a write. With three times as many events parked, so that the disk took 880 MB/s, the median write took 82 ms with a sync every 2 MiB, 69 with 4 MiB, and 57 with 16 MiB, in one fill each. Neither was kept. Salvage relies on at most 4 MiB being unsynced. And each sync is a builder's only sign that a store is alive: on a saturated disk, 4 MiB can take longer than a builder's least patience, and it would then write the parcel again elsewhere.

## What did nothing

| Variant | Result |
|---|---|
| Reading a piece straight into the arena, and verifying it there | 0.739 CPU-s/GB for a farm node, against 0.555 |
| Reading 48 KiB at a time, not 192 | 0.568, against 0.555 |
| Prefetching into the second cache, not the first | 0.125 for stage one, against 0.133; the sum with its node was the same |
| No prefetch of the next event's boards in stage one | 0.129 against 0.133, and 0.097 against 0.096 |
| Prefetching a parked event's fragments eight at a time | 408 samples, against 406 |

## What stands in the way

- **Half of a farm node's time is the two passes over memory,** which the workload demands. One core reads at 7 GB/s and then writes at 13, and the two cannot overlap, since the first is in the kernel.
- **The rest is flat.** Three things were not built, because the profile gives each about half a per cent of the site: packing an event while it is gathered, lending a parcel's pages to the sockets, and encoding a second step's events once for all its grants.
- **Control's cost does not depend on the rate.** Most of it is HTTP/2 and TLS for 500 nodes' calls, and it was not touched.
- **The routines for processors without AVX-512 were timed only on the Xeon,** with AVX-512 switched off.
