# A readout's garbage, and what else it costs beyond its bytes

## The problem

With 480 one-board readouts, a byte cost a readout 0.9 CPU-s/GB, against 0.2 with eight. The aim for all nodes together is 1.5, and for the generator 0.35. **Both are missed.** One calm fill of the whole site at 75,000 events/s now cost 2.06 for the nodes, of which 0.80 in the readouts, and 0.47 for the generator.

## How it was measured

Most fills had a tenth of the site at 100,000 events/s on six cores, as [before](a-readouts-wake-ups.md#how-it-was-measured). That build had a fault of its own: it lengthened a standby's period, but not its patience, so every readout took the dispatcher's office for a moment. With that mended, a readout used 12.2 ms and switched 170 times a second, where it had seemed to be 14.6 and 220. It had 50 grants, 24 marks and 8 calls in that second.

## What each change gains

The first two changes were timed together, in one fill of each program. The readouts fell from 0.63 to 0.56 of the farm's time, and from 1.68 to 1.56 of the generators'. Their switches fell from 8,200 to 6,900 a second. Later, all the changes together gave 0.59 twice, against 0.64 once. The table's shares are from the profiles and traces of those fills.

| Change | By itself |
|---|---|
| **A packet's offsets are really used again.** The spare was read in the assignment that deleted it, and so was always nil | Two thirds of the garbage go. Collecting fell from 4% of a readout to under 1%, and parsing an index from 3.2 to 1.5% |
| **The journal is synced twice a second, and in place** | From 4.5 to 1.8%, and from 12 waits for the disk a second to 6 |
| **Senders share the memory for scattered events**, and read them in one call | Nothing in a calm fill. See below |
| **A node that no longer dispatches does not wake to report** | 60 switches a second, in each readout that has once dispatched. That is two or three of 480 in a sound start |
| **The C header sends only the marks that are asked for** | From 250 marks a second to between 10 and 35 on a large site, by count. It was not timed |

## Fresh memory under overload

One fill of the whole site fell behind, and built in two steps. Its readouts took 12.5 cores, where a calm fill's take 6.9. A quarter of their time was page faults under the copying of scattered events. Each of 30 connections in each of 480 readouts was growing a buffer of its own, so the remedy added to the overload. That was the machine's first fill, in which fresh pages are dearest.

The buffers now come from one pool, and are taken only within a sender's turn. A readout with one thread so needs one. A test bounds the new memory for each piece. The gain on an overloaded site was not measured.

## A mean board

`BenchmarkOneBoard` ran on 32 idle cores, once for each cell. The newer program reuses offsets, and a mark wakes only the grants whose events it brings. Before, it woke all 2,000. We do not know which of the two gives the margin.

| Load | Before | After |
|---|---|---|
| 7.5 GB/s | Nothing missing; 5.2 cores; worst 428 ms | Nothing missing; 5.1 cores; 431 ms |
| 7.5 GB/s, with board and builders on the same eight cores | Nothing missing; 2.5 cores; 388 ms | Nothing missing; 2.5 cores; 573 ms |
| 15 GB/s | 15% missing; 1,783 ms | **Nothing missing**; 8.4 cores; 602 ms |

The earlier losses at 7.5 GB/s were on busy machines, and were not reproduced.

## What was not built

On the whole site, a readout's time now goes to lending its pages (33%), sleeping and waking (14%), marks (14%), the journal (5%), Go's monitor thread (4.5%) and reading grants (4%). Calls, heartbeats and the rest of a grant take the remainder. These are estimates from that profile.

| Idea | Most that it could gain | Why not |
|---|---|---|
| One thread with an event loop of its own | 8%: Go's scheduler, and the empty read after each message | A calm grant already costs one wake-up of one thread. Go's poller is the only place where a thread can block while the monitor sleeps, so a loop would wake the monitor for every message |
| Reading marks only when a grant or call needs them | 2 to 4% | It saves 8 to 14 wake-ups a second, but none of a mark's work. A grant that came before its mark would need a new signal in the ring |
| Unix sockets between the nodes of one machine | Part of the lending | No production site would gain |

What remains follows the number of pieces, so it falls only with larger slices.

## The generator

A fragment costs the generator 118 ns on the whole site, 75 on a tenth, and 40 in its benchmark. All 480 write at the same moment, at about 67 GB/s by arithmetic, so we think that they wait for memory. Commit `9cfda266` spreads the writing over the time before each mark, and still marks on time. It is in the history but not in the code. On a tenth of the site, which cannot saturate the memory, the generators took 0.40 and 0.37 of the farm's time with it, and 0.37 twice without.

## The whole site, before and after

Each cell is one fill on 32 idle cores, and all four passed. The newer program has all the changes above, **and the generator that writes ahead**, which does nothing on `reference.yaml`.

| Fill | Program | Readouts; farm; generator, in CPU-s/GB | Median and worst residence, ms |
|---|---|---|---|
| 480 readouts with no faults, at 55,000 events/s | `cc2ad3b6` | 1.04; 1.13; 0.47 | 270, 583 |
| | Newer | 0.82; 1.01; 0.38 | 225, 434 |
| `reference.yaml` at 100,000 | `cc2ad3b6` | 0.197; 0.84; 0.136 | 56, 253 |
| | Newer | 0.194; 0.81; 0.132 | 54, 253 |

So `reference.yaml` is no dearer. The first row was the machine's first fill, which costs more: the farm did not change, and differs by a tenth. Beyond that tenth, the readouts gain about 12% and the generator 9%. The generators also waited a third as long for a core. So writing ahead is worth a proper comparison, and has yet to run under faults.
