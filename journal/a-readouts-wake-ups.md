# What a readout's wake-ups cost

## The problem

With 480 readouts on one machine, a byte cost a readout five times what it does with 8. The readouts took 6.8 of 32 cores at 65,000 events/s, and the aim is 5 at 100,000. **That aim is missed.** The changes here save about 12%.

## How it was measured

The whole site needs most of a machine's memory. So these fills had an eighth or a tenth of its one-board readouts, on five or four cores, in a build whose marks, calls and heartbeats kept the whole site's periods. Each readout then has its true load.
Other work on the machine moved all costs by up to a third between runs. The generators did not change, so the readouts' time is also given as a share of theirs. The whole site was not run with and without these changes.

## Where the time went

At 60,000 events/s a readout used 10 ms and switched 140 times a second. It had 30 grants, 15 marks and 9 calls in that second.

| Work | % of a readout |
|---|---|
| Lending the pages to the socket, which the workload demands | 21 |
| Go's scheduler, and the kernel's switching | 14 |
| Marks, apart from their packets' indexes and the periodic work | 8 |
| Copying and walking indexes, with one entry for each event | 10 |
| The rest of a grant: reading it, its release, `TCP_INFO` | 11 |
| Calls | 8 |
| Heartbeats, the metrics file, the standby dispatcher and the meter of load | 7 |
| Go's monitor thread | 5 |
| The journal | 4.5 |
| Periodic work that rides on marks | 4 |
| Collecting garbage | 4 |

We expected grants and marks to be handed between threads. A trace of one readout's system calls showed none: each was one wake-up of one thread, with eight calls for a piece and four to six for a mark.
The monitor thread and the hand-offs came with timers and with the journal, whose write blocks the only thread that may run Go. So a new event loop would have had nothing to remove.

The index took about 10 ns for each event, in loops that should take 1. We think that each pass waited for memory, since other processes empty the caches between two wake-ups. The machine had no counters that could confirm it.

## What each change gains

These fills had 48 readouts at 100,000 events/s. Each row adds to the one above. They ran on new seeds, once in about this order and once in reverse.

| Change | Cores | Share of the generators' | CPU-s/GB | Thousand switches a second |
|---|---|---|---|---|
| None | 0.65, 0.55 | 0.97, 0.92 | 0.058, 0.048 | 10.4, 10.3 |
| **The index is walked once**, and otherwise moved by plain copies | 0.48, 0.52 | 0.84, 0.85 | 0.043, 0.044 | 10.2, 10.2 |
| Less garbage: offsets are reused, and sending allocates nothing | 0.66, 0.62 | 0.84, 0.85 | 0.057, 0.051 | 10.6, 10.5 |
| Taken back: the journal is synced twice a second, and in place | 0.52, 0.55 | 0.85, 0.84 | 0.046, 0.047 | 9.8, 9.8 |
| Earliest deadline first, and fewer scans of new orders | 0.50, 0.53 | 0.82, 0.83 | 0.043, 0.046 | 9.7, 9.8 |
| Not kept: a mark for 16,384 events, not 4,096 | 0.42, 0.48 | Not comparable | 0.035, 0.042 | 8.6, 9.0 |

CPU-s/GB is for the whole site's bytes, so a readout's own is ten times that. Only the first change shows clearly in processor time. The last kept row does nothing in a calm fill, so its difference is the noise.

**Garbage.** Both of its runs met a busy machine, and neither shows a gain. [The offsets were in fact never reused.](a-readouts-garbage.md) It is kept for the tail: all readouts allocate alike, so they collect at the same moment, and every slice waits for them.

**The journal** was meant to be saved twice a second. Its wait rode on marks, and ended up to 80 ms early, so a third save fell just before each block's boundary. The commit "Sync a readout's journal twice a second, and in place" gave it a timer of its own, of 520 ms, where the old one allows 540.
It also grew the file by eight blocks of zeros at a time, so that seven syncs in eight changed none of the file system's own records. That saved 5% of the switches, and no processor time that showed. The last two rows include it.

**It was taken back for a fault of the movers.** The new timer shifts every schedule of the simulation, and on that commit's first base `TestMovers` then failed in one run of six with seed 107.
After a bit of a manifest had been flipped, the mover said that the site had decided a block otherwise, although there had been no recovery. It never mended the manifest, and freed no more of that run. No data was lost. Commit `4a1381ff` has since mended that. The timer [has since returned](a-readouts-garbage.md).

**Orders** are 25 KB of JSON, which all readouts get at once when control's leader changes. Those that come with a call are now scanned three times and not six. That was counted from the code, and not timed.

## The earliest deadline first

Once an event has waited for an eighth of the buffer's time, a sender with its records at hand joins a queue, lets the other runnable senders join, and sends in the order of the events. Spilled events come last. A turn never waits for a mark, the disk or a builder.
A readout that is not behind skips the queue, since yielding wakes a second thread where it has several.

This orders the readout's processor, and not its port. Pieces that are already in their sockets share the port as TCP sees fit. Holding a piece back until earlier ones are delivered would let one hung or throttled builder stall all the others, and was not built.
A test shows the order. Its effect on residence was not measured on a real site.

## What was not kept

| Idea | Result |
|---|---|
| Fewer marks | Against the farm's time, readouts and generators each cost 9% less. But the median residence rose from 90 to 168 ms, and the worst from 200 to 243. |
| Huge pages for the program's code | The kernel had already mapped it so. |
| Huge pages for the heap | 1.03 and 0.98 of the generators' time, against 1.01 to 1.05 in five runs without. That is too little for the memory that it takes. |
| `GOGC=400` | 1.04 and 0.96. With huge pages too, 0.99 and 0.97. It would take about 4 GB on the whole site. |
| Reading marks only when a grant or call has woken the readout | Not built. Dropping 14 of 24 marks outright gains 9%, and this would save only their wake-ups. A call would also report an old head, by which the dispatcher judges readouts. |
| Holding a grant until another comes | Not built. Builders grant their sources in rotated order, so a readout's grants are milliseconds apart, and each slice would wait that long. |
| No `TCP_INFO` on loopback | It is 1% of a readout, and the benchmarks of overload shape loopback with `tc`. |

## What is left

The profile is now flat. What remains follows the number of pieces and marks, so it falls only with larger slices or rarer marks, and both cost residence.
