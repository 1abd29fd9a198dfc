# What made a full machine fail under faults

## The problem

[The last attempt](tipping-over.md) left `fan-in-faults.yaml` passing one fill of three at 55,000 events/s on a busy host, although the same site could take 85,000 without faults. Slices still shrank for no known reason, and readouts took the dispatcher's duty needlessly.

We took the failing fills apart fault by fault. The evidence is of three kinds:

- The builders' log of each slice, by the second, on virtual machines of 32 EPYC cores.
- A count of which rule refused each slice, in a build that was not kept.
- Profiles by the half second of the whole site on nine Xeon cores, at 15,000 to 19,000 events/s. There a fault's own work stands out.

The virtual machines differ. At 85,000 events/s the same site kept 23 cores busy on one and 26 on the next, so **compare only fills that ran in turn**.

## The causes

| Cause | Evidence | Change | What it gains by itself |
|---|---|---|---|
| The meter of load counted niced time as spare, and the readouts had just been niced | Nine cores with seven busy read about 45%. So the rules for one busy machine, which begin at 60%, hardly ever applied | Niced time is busy on a crowded machine | It reads 70 to 95%. In overloads, the median slice kept 2,000 events or more, where it had fallen to between 300 and 900. But see the next row |
| Those rules then left cores idle | With a backlog of up to 1.6 s, 7 to 12 cores were idle. The even pace and the window refused the slices | A fixed window, described below | After the dispatcher's hang, the backlog was gone in 1 s, where it had taken up to 6 |
| Slivers set the size of slices | A sliver waits for 480 readouts as long as a full slice does, and the pace was a mean of times for each event. In a test, three slivers cut slices from 1,048 events to 138, and a successor's first to 50 | A sliver counts for its size | No shrinking in that test |
| A mark that brought a little over a slice left a sliver, or a rest that waited for the next mark | At 18,000 events/s, 20 slices a second where 10 would do | Large slices are cut evenly, and may be an eighth larger on one busy machine | 10 slices a second. At 75,000 to 85,000, a slice's age when it was given out fell from 110 or 120 ms to 70 |
| A new leader of control gave the same 25 KB of orders a new version | The readouts spent 2.4 s of processor time in two seconds. Decoding took 1.1 s, writing the state 0.5, and garbage 0.3. One fill at 75,000 failed there and nowhere else | A process keeps the last large orders that it read | Decoding no longer shows in the profile |
| | | Such a write is spread over 4 s | Writing took 0.17 s in those seconds. With both changes the total was 1.2 s, most of it for new connections to control |
| All readouts wrote their journals afresh in the same seconds, about twice a minute | That took 0.4 s of processor time, with 1,000 syncs, just after control's leader had changed | Each readout has its own length for that | Not measured |
| A returning rack cleared its slots at full priority | That was 1.5 s of the 3.8 s that its start cost | One thread does it, at a niceness of 15 | The work is the same, and gives way. The dip in that second did not clearly change |
| A readout raced the host for the duty | Its own last call can be 200 ms old when the dispatcher hangs, and the next in line waited only 60 ms longer. It then dialled 479 others before it had called any. Once five readouts took over in 0.6 s, and slices took 1.3 s | On a large site it waits 200 ms more, and first calls only 16 | Readouts took office in 3 of 8 fills before, and in 3 of 20 after. Each of those three had tipped already, and only one readout did so |

The first two rows are the unknown rule of the earlier page. With the meter wrong, slices were sized by the builders' pace, and slivers spoilt that.

## The window on one machine

The general rules bound the work in flight by the limit that was measured for the scarcest resource. On one machine every wait is a wait for a core. A stall of the disk then became a low limit for the stores, and a limit follows the results down. The even pace of 1.5 times the beam could also never make up for a moment in which the window had been full.

These fills took 80,000 events/s in turn, while the host was quiet. Each row is one fill.

| Rule | Result | Worst residence, ms | Idle cores after the dispatcher's hang |
|---|---|---|---|
| The general rules and the even pace | Failed | 1,154 | 8, and 12 just before |
| The same, with the readouts at a niceness of 2 and not 5 | Passed | 808 | 7, and 9 |
| The same, at a niceness of 10 | Shed | 1,456 | 8, and 11 |
| Only a window of 0.35 s of beam, not counting slices that wait for their stores | Shed, after control's leader had changed | 1,125 | 7, and 8 |
| **The same with 0.22 s** | Passed | 814 | 6, and 8 |

One fill each cannot rank them. We took a window of 0.25 s, because it has one rule in place of six and cleared a backlog soonest. It applies only with over 80 readouts, all on loopback, while no readout is measured as slow.

With the general rules and up to 5 cores stolen throughout, fills at 60,000 and 80,000 events/s shed for most of their length. But they had no dead time, a worst residence of 1.8 s, and gave out only 1% of their events again.

## Scheduling

These fills of the same site had no faults, and took 92,000 events/s in turn on one machine, which was near its limit. Each cell is one fill, and a star marks one that fell behind. Costs are for all nodes and the generator.

| Variant | CPU-s/GB | Worst residence, ms | Kept |
|---|---|---|---|
| As it was | 2.59\*, 2.46 | 2,263\*, 757 | |
| **A timer slack of 4 ms, not 0.5** | 2.44\*, 2.34 | 1,671\*, 691 | Yes, as 3 ms |
| Each readout and its generator pinned to four cores | 2.51\*, 2.46 | 1,640\*, 826 | No |
| Pinned to one core | 2.46 | 914 | No |
| Readouts at a niceness of 2 | 2.48, 2.51\* | 1,005, 1,458\* | No |

The slack sets how often Go's monitor thread polls in each of a thousand processes. With the faults, at 80,000 events/s, one fill each cost 2.61 CPU-s/GB without the change and 2.35 with it, and the worst residences were 950 and 751 ms. We took 3 ms because the meter of load counts a waking as late from 5 ms on. Pinning left as many cores idle as before.

At 25,000 events/s with the faults, one fill had a worst residence of 493 ms. It had been about 920.

## The result, beside the last release

**No rate has passed three fills of three, and the aim of 100,000 events/s is missed.** `e605018` and `64e76c2d` took `fan-in-faults.yaml` in turn at 80,000 events/s, on new seeds. The machine's memory had been touched once beforehand, because a new machine's first fill costs more. The host was busy. The fifth column is how long the 32 cores waited for it in all.

| Program | Result | Dead events, of 2.3 million | Worst residence, ms | Waited, s | Nodes; generator, in CPU-s/GB |
|---|---|---|---|---|---|
| `e605018` | Failed | 935,951 | 4,382 | 1,266 | 2.94; 1.38 |
| `64e76c2d` | Failed | 814,340 | 4,439 | 400 | 2.58; 0.72 |
| `e605018` | Failed | 2,069,561 | 9,872 | 827 | 12.73; 7.85 |
| `64e76c2d` | Shed | 0 | 1,489 | 80 | 1.94; 0.46 |
| `e605018` | Failed | 1,049,293 | 4,424 | 142 | 3.12; 1.53 |
| `64e76c2d` | Shed | 0 | 1,509 | 96 | 1.89; 0.48 |

Each of the new program's failures began in the second in which the host began to take cores. In the first it took 13 to 16 for the rest of the fill. In the others it took 3 to 7 for some seconds at a time, and the site was building whole events again about 2 s after each spell. The costs are for each GB that was not dead time, and shedding lowers them.

On quiet hosts, the three fills at 80,000 events/s with a fixed window of 0.22 or 0.25 s all passed, with worst residences of 814, 950 and 751 ms. They were of three slightly different builds, so they are no top rate. With no faults, 92,000 passed four fills of nine, over the variants above. The nodes then cost 1.9 to 2.0 CPU-s/GB, where the aim is 1.5. Nothing was gained in the farm's, the stores' or control's own work on a byte: their profiles are flat, and no one item that we could remove was over 2% of the site.

## Wrong guesses

- **That the first fix of the meter worked.** It asked which nodes had the same host, and on a local site each has a loopback address of its own. Eighteen fills ran before a count of refusals showed that the rule was off. The planner's trace now has the reading.
- **That failures began with the first killed builder.** Our own tool read 8,000 files of `/proc` in that second. Without it, failures began when the rack returned, or at control's change of leader, unless the rate was near the machine's limit.
- **That the returning store drew all writes.** Every builder's writes take 250 to 600 ms at about 22.2 s, a second after the rack's return. But no store gets over 1.9 times its share. The disk discards 800 MB a second just before, so we suspect the file system's journal. That was not shown.
- **Counting the cores as a full shared resource while a backlog waits,** so that a returning rack gets no copies to prove itself on. It also stops retries from being halved, and one of eight calm fills of the site's model then wasted 328 ms of beam in place of 191. It was taken back (`790d362c`).
- **Weighting every slice by its size, and stretching slices on every site.** That failed four tests of the planner on small sites and one of the site's model. Only slivers and large slices are treated differently now.

## What is left

A swamped machine still has 3 to 5 of its 32 cores idle, so the site tips at about 27 busy cores. We suspect the kernel's search for an idle core, which stops when a cache's cores are 85% busy. On nine of 32 cores the site reached 8.5 or more. No setting of the kernel was changed to find out.
