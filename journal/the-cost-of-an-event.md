# What an event costs 480 readouts and their generators

## The problem

With 480 one-board readouts, the readouts and their generators took about two fifths of the whole site's processor time. The aim was to take a third off. **That aim is missed.** The changes here take about 18% off the generators and 8% off the readouts, which is an eighth of both together. In two steps they take 19% off the readouts. Delayed acknowledgements at the builders, which came the same day, take another 12% off the readouts.

## How it was measured

The fills had half of the site on 16 cores of an Emerald Rapids virtual machine, with no faults, at 120,000 or 160,000 events/s. The build kept the whole site's periods and piece size, so each readout had its true load.

Other work moved all costs by a quarter between fills. So **the variants ran in the same fill**: each readout chose its program by its index, and its generator followed. A figure is the median over a variant's 60 to 120 processes, in ms of processor time a second. Variants with the same readout differed by up to 4% with 60 processes each, so smaller gains are uncertain. Compare only within a row.

## Where the time went

We expected wake-ups and timers, as [before](a-readouts-wake-ups.md). At these rates the work on each event weighs more.

| A generator: 62 ns a fragment | % | A readout: 95 ns a fragment | % |
|---|---|---|---|
| Writing the records | 65 | Lending, with both halves of TCP | 41 |
| Picking the collisions | 12 | Sleeping, waking and reading grants | 16 |
| Times, sizes and the packet's index | 13 | Marks, with their indexes and the chores | 15 |
| Waking and marking | 10 | The rest of a grant, mostly its index | 13 |
| | | Monitor thread, calls, journal, heartbeats and the rest | 15 |

One core writes 256 bytes past the cache in 13.5 ns, and reads a scattered line in 3.7. A round reads about 1.4 lines for each event, so the floor of writing the records is 19 ns. It now takes about 23.

## What each change gains

| Change | Before and after, in one fill |
|---|---|
| **One fence for a round.** A fence after each stage of 8 KiB waited 230 ns for memory, and raised a plain copy from 13.5 to 20.5 ns for 256 bytes. Large records had one each | In `BenchmarkRound`: 34.9 to 29.2, 30.7 to 24.9, 35.0 to 29.1 ns, and in an earlier series 35.1 to 36.6, 37.9 to 33.9, 37.8 to 30.5 |
| **Collisions are picked eight at a time** with AVX-512, and times are added in fixed point. Other processors pick as before | Picking fell from 7 to 3 ns. With the fence, generators: 7.31 to 6.07; 6.53 to 5.40; 8.59 to 7.16 |
| **Offsets are checked four at a time** | Readouts: 10.07 to between 9.72 and 9.94, which is within the noise. In the profile, from 2.8% to 1.3% |
| **And subtracted four at a time** | Readouts: 8.52 to 8.22 |
| Taken back: most readouts sync their journals once a second | Readouts: 8.99 to 8.84, and 117 to 108 switches a second. The disk gets 510 syncs a second in place of 960, by count |
| **The generator's packets grow to 1 MiB** in a ring of 64 MiB or more | Readouts: 9.94 to 9.56; 10.84 to 10.54 |
| All of those but the last | Readouts: 9.66 to 9.13; 11.24 to 10.69 |

### The journal

**This change, `2293e276`, was taken back.** It saved under 2% of a readout, and under 0.5% of the site. But it made the safety of a power cut rest on the first 32 readouts, which may be masked or away, and a dispatcher of the last release would have assumed the shorter time. The simulation has no site that large, so nothing tested it. It was as follows.

A readout must save each block's boundary at once, since a restart infers from the boundaries what it may have told a dispatcher. The save in the middle of a block only shortens the time for which releases are forgotten. All readouts save the same releases, and one that recalls a result is enough to prevent a lesser verdict. So only the first 32 still make that save, and so does any readout with a feeder on TCP.

**The cost:** on a site of over 32 readouts, the others forget up to 1 s of marks and releases when they restart, not 0.5 s. After all have restarted, the dispatcher leaves 1.25 s of losses for the ledger to count, not 0.75 s. No result depends on it. The simulation has too few readouts to reach this rule. In a build in which all but its first readout saved seldom, 500 schedules and the tests of returning feeders passed.

## Two steps

With prescales acting early at level 1, about half of the events are wanted whole, and a readout cost half as much again as with whole events. It copied each record by itself into a buffer as large as the piece, which was never in the cache. The kernel then cleared fresh pages, and copied the piece again.

| Design | Before and after, in one fill | Kept |
|---|---|---|
| The runs of records go to `writev` as they lie, after a prefetch of 512 bytes each; of 2 KiB | 17.29 to 17.12; to 16.71 | No. The kernel's copy of 500 short parts took as long as both copies had |
| Whole runs are copied to the large buffer | 17.29 to 15.84 | No |
| **Runs are gathered through 63 KiB that stay in the cache,** and are lent if they are long | 15.80 to 13.60, with the quicker subtraction | Yes |
| The grant's ranges reuse their memory, and short ones are decoded in line | 14.99 to 14.01 | Yes |
| Both together, with the changes above | 17.22 to 14.01 | |

**Two steps still cost a readout more than whole events do,** at this level: 14 ms against 9. A whole range is only lent, while scattered records must be read from memory and copied. So where cores are the limit, a step pays only if it fetches less than about half of the bytes. We had expected the first design to win, since it makes one copy and not two.

## What was not kept

| Idea | Result |
|---|---|
| **A mark for 16,384 events,** not 8,192 | In one fill at 160,000, readouts and generators took 0.73 of the farm's time, against 0.86 and 0.84. That is the largest gain found. But the median residence rose from 140 to 209 ms, and the worst from 240 to 341. The whole site with faults [decided for it](where-the-time-goes-on-one-machine.md) |
| All attempts ask the readouts in one order, with a window of 48 MiB on loopback | 0.83 and 0.82 against 0.86 and 0.84, with 106 switches and not 132. It was passed on with the order of grants |
| Waits that ride on marks set no Go timer ("Set no timer for a wait that rides on a readout's marks") | 9.06 to 8.99, and two switches of 119. We had guessed that their dead timers made a tenth |
| Huge pages for a readout's heap, by `MADV_COLLAPSE` | 12.08 to 11.57, for 3 MB a process. Go's scavenger splits them again, so it would have to be repeated |
| No `TCP_INFO`, and no check of the board program's log | 8.84 to 8.61. Both are needed |
| Batches of 1 MiB in the readout's index | 1 to 2% more. The spill's format bounds them |
| Senders share the memory for an index and a frame | 8.22 to 8.28. Frames and their lists are shared all the same, to save memory |
| Drawing 1,024 or 2,048 events at a time, so that the lists stay in the cache | Generators: 6.98 to 7.30 and 7.06; 6.61 to 6.96 and 6.64 |
| A table of sizes ("Look a record's size up in a table"); AVX-512 in the loop that writes; prefetching 64 records ahead | 5.01; 4.93; 5.12, against 4.92 |
| Prefetching to the second cache; the common collisions in order; only those | 4.85; 5.00; 5.26, against 4.94 |

## Other fills

Each of these is one fill on 16 cores. `reference.yaml`, shortened and without its faults, passed at 60,000 events/s before and after. Its generator cost 0.12 CPU-s/GB both times, and its readouts 0.13 and 0.12, so large records gain nothing that showed.

On the half site at 60,000 events/s, 40 readouts were killed for 300 ms in the middle of a block, and then the dispatcher. No event was dead or incomplete, and the audit was clean. But the worst residence was 1,051 ms, over the limit of 1 s. The earlier program did not take that fill.

## What stands in the way

- Nearly three fifths of a generator is the writing that the workload demands, which is within a fifth of its floor.
- A third of a readout is lending. The kernel takes 4 KiB pages one by one, and passes each 64 KiB through all of TCP.
- The rest of a readout is flat, with no function over 3%. It runs from a cold cache about 80 times a second, and falls only with fewer marks or larger slices. Both cost residence.
