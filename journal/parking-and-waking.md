# The last fifth of the roofline on one machine

## The problem

The aim is the whole job at 80% of the roofline. A first comparison also seemed to show a worse 99% residence than `6bf5b62` had.

All fills here are `bench/rate/reference.yaml` on idle 32-core virtual machines with slow memory and one disk, unless a table says otherwise. Bare sockets carried 120,000 to 146,000 events/s.
Shortened fills keep the faults that fall within them. A machine's first fill is its slowest, since its host has yet to back its memory.

## Roofline

A probe has every core make only the passes that the workload demands, and then measures memory and the disk. These are its first seven runs.

| Limit | How it is found | Thousand events/s |
|---|---|---|
| **Memory's bandwidth** | 77 to 90 GB/s, over 4.5 crossings of each byte | **143–167** |
| Cores | 1.25 to 1.45 CPU-s/GB | 184–213 |
| Disk | Two packed copies of one event in 30 | 200–390 |

| CPU-s/GB | The probe's passes | `6bf5b62` | Now | Crossings of memory |
|---|---|---|---|---|
| Generator | 0.31 | 0.28–0.31 | 0.26–0.32 | 1 to write the ring, and up to 1 to read the library |
| Readouts | 0.22 | 0.22–0.24 | 0.22 | None: pages are lent |
| Farm: receive, verify, keep, both stages, parking | 0.77 | 0.84–0.91, while shedding | 0.92–0.95 | 2, and 0.2 for stage one |
| Stores | 0.03 | 0.20–0.26 | 0.13–0.15 | 0.3, with the farm's parking |
| Control | 0 | 0.05 | 0.04 | |

Generator and readouts are at their floor, and the farm is a fifth above it. The stores are four times theirs, but that is 6% of the whole. Building alone makes 3.5 to 3.7 crossings,
so memory allows it about 200,000 events/s at best. That is 140% of bare sockets here, and the aim of 150% cannot be met on such a machine.

## Profile

These are timer samples on a shared machine at 80,000 events/s, after the changes below, in per cent of all nodes.

| Sending | Receiving | Verifying and keeping | Generator | Both stages | Parking and reading back, on the farm | Stores | Control | The rest |
|---|---|---|---|---|---|---|---|---|
| 14 | 11 | 7 | 9 | 13 | 8 | 13 | 5 | 20 |

About half of the rest is the kernel waking threads and setting timers. No function of ours but the vector kernels has 1%.

## The residence was no regression

The first comparison took each rate from its own probe, so the new program had the higher rate in two pairs of three, at the machine's limit. At equal rates, with 22 s at 90% of bare sockets:

| Events/s | `6bf5b62`: median, 99%, worst, in ms | With spliced reads, slack and every large parcel packed |
|---|---|---|
| 107,600 | 737, 1,343, 1,709; the machine's first fill | 72, 160, 336 |
| 128,000 | 573, 1,540, 1,834 | 705, 1,147, 1,346 |
| 129,100 | 672, 1,671, 1,854 | 483, 1,081, 1,441 |

## What each change gains by itself

One change was switched off at a time, in fills of 6 s at 100,000 events/s, for three rounds. The generator never changed, and its cost drifted by 5% within a round, so smaller differences mean little.

| Change | Role | CPU-s/GB without | With | Kept |
|---|---|---|---|---|
| **Stage two's reads are spliced from the page cache** | Stores | 0.198, 0.159, 0.145 | 0.151, 0.141, 0.133 | Yes |
| **500 µs of timer slack for every node**, not only stores | Control | 0.068, 0.066, 0.065 | 0.059, 0.057, 0.051 | Yes. The other roles showed nothing |
| 5 ms of slack in judging processes, against 50 µs | Farm | 0.933, 0.900, 0.844 | 0.967, 0.923, 0.873 | No |
| Packing every parcel of 512 KiB | Farm | 0.942, 0.851, 0.841 | 0.967, 0.923, 0.873 | No |
| | Stores | 0.168, 0.153, 0.150 | 0.151, 0.141, 0.133 | |

**Splicing.** `sendfile` had been refused because the reply would go out before the disk was read. Splicing into a pipe reads first, and any trouble falls back to the read that goes round bad sectors.

**Putting stage two off.** In fills that failed, the backlog still drained in 2 s: stage two kept up while slices queued. Only its judging has a low priority, and with its reads, its writes and the ledger it is a tenth of the profile.
A farm node now takes only one lease in 5 s while its slices come late, its processors are over half busy and the buffer is under a quarter full. This rides out a crowded spell, and cannot raise the rate that lasts for ever.
These fills had 17 s at 80% of the roofline, with every large parcel packed.

| Events/s | Without: 99% and worst residence, in ms | With | With, and 40 ms between syncs |
|---|---|---|---|
| 114,000 | *1,409, 1,677*; the machine's first fill | 233, 419 | 176, 378 |
| 123,000 | 705, 914 | 401, 597 | 541, 676 |
| 131,900 | *1,081, 1,216* | 573, 709 | *1,278, 1,431* |

Failures are in italics. Fewer syncs saved the stores a tenth, and added 13 ms to the median write. They are not kept.

## Reusing files

A prototype renamed each deleted buffer segment, and wrote the next one over it. A second one first zeroed it with `fallocate`, which would need no change to salvage. The fills had 12 s at 115,000 events/s.

| | Stores' CPU-s/GB | 99% of writes, ms | 99% of residence, ms |
|---|---|---|---|
| **New files** | 0.126, 0.128, 0.124 | 79, 158, 108 | 143, 225, 168 |
| Overwritten | 0.122, 0.119, 0.119 | 50, 46, 46 | 176, 209, 176 |
| Zeroed first | 0.132, 0.126, 0.133 | 219, 64, 115 | 336, 168, 193 |
| New files in memory | 0.170, 0.130, 0.129 | 41, 30, 29 | 217, 117, 113 |

Zeroing gains nothing. Overwriting steadies the writes, but saves under 1% of the machine, where the probe had promised half of a cached write. It also has a price that no salt removes.
A salt tells an old record from a new one. It cannot tell a sector that was never written from one that was acknowledged and then damaged, so damage in a crashed store's last sync would pass unreported.
And while stage two is put off there are no files to reuse. It is not kept. On a machine whose disk is the limit it would be worth another look.

## The idle fifth

A site that is falling behind still leaves 11 to 24% of the cores idle or waiting for the disk. We offered 115% of bare sockets, and counted the events built before the first prescale, in thousands a second.

| Unchanged | Six slices for each builder, not three | And pieces of 1 MiB | A window of 48 MiB | More threads | Nodes held to groups of 8 cores | `SCHED_BATCH` | No direct writes | Stores in memory |
|---|---|---|---|---|---|---|---|---|
| 67–110 (six runs) | 92–99 | 91–100 | 79–93 | 88–101 | 84–106 | 91–100 | 100–122 | 108–113 |

Holding nodes to cores cut the idle time from 11% to 7%, and built no more. That is what a limit in memory looks like. But the test is a poor one: it sees only a fill's first seconds, in which the generator takes what it likes,
and it gave less than the rates that pass. Direct writes for the standby copy deserve a better one.

## Result

These are whole scenarios, old and new in turn on new seeds. A cell has the 99% and the worst residence of each fill, in ms, and failures are in italics.

| | Thousand events/s | `6bf5b62` | Now |
|---|---|---|---|
| 80% of the roofline, stores in memory | 130, 136, 136 | Not run | 467, 551; 385, 514; 352, 419 |
| 80%, on the disk | 127, 133, 132 | *1,802, 1,855; 1,606, 1,839; 1,802, 1,864* | *868, 1,072; 1,278, 1,535; 1,409, 1,838* |
| 73%, on the disk | 119, 124, 124 | *1,409, 1,759; 1,737, 1,842; 1,343, 1,639* | 516, 860; *770, 1,060; 1,212, 1,586* |
| Building, at 120% of bare sockets | 172, 175, 172 | *1,802, 1,936; 1,802, 1,907*; 705, 822 | 434, 649; *1,540, 1,868*; 836, 971 |
| Building, at 110% | 156, 158, 176 | 401, 520; 135, 241; *1,868, 2,134* | 129, 198; 72, 109; *1,475, 1,649* |

The aim is met in memory and **missed on the disk**, so the disk costs more than the roofline allows for. We think that the host's copies for it take the same memory's bandwidth, and that its stalls take the builders' credit away; neither was shown.
The short fills at 80% passed on the disk and the whole ones did not. They also packed every large parcel, so taking that back may have been wrong where the disk is short. It was judged at 100,000 events/s, and by processor time alone.
Building stops at about 175,000 events/s for both programs, whatever bare sockets reach.

A fill of ten minutes at 112,000 events/s has no verdict, because our own time limit ended it before its report. From its second minute to its eighth, the largest readout stayed at 3.3 GB,
the largest farm node at 253 to 262 MB, and the buffer at 1 to 2%. The largest store went from 88 to 95 MB.

## Wrong guesses

- Go's monitor thread had a fifth of the judging processes' samples, and a long slack took most of those away. The idle machine showed no gain. That profile came from an overloaded fill on a crowded machine.
- With packing twice as fast, packing every large parcel was expected to pay. The farm lost twice what the stores saved, and the change was taken back.
- Stalls of 200 to 300 ms in writes were blamed on discarding deleted files. Zeroed files are not discarded, and stalled too.
