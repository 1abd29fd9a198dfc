# A production fill

Each feature had been tested alone, and never all of them together at speed. [`bench/production`](../bench/production) does that in one command.
The aim is three passes of three, each of three minutes, at 70% of the top rate of `reference.yaml`. That was first taken to be 95,000 events/s. On a machine where `reference.yaml` holds 200,000, it is 140,000.
[The last section](#three-minutes) says how much of that is shown.

## The design

- **The faults are a scenario's steps.** Only planned maintenance was missing, so `reboot` is new. Its drain counts towards `for`, which keeps the plan a function of the clock. `scenario random` does not draw it, because a sound site may refuse a drain.
- **The calibration job is outside the fill,** and uses the commands, as an experiment's would. It measures the beam spot on parked muons for every 15 blocks. The default payload would save nothing, and each summary records the value that it was made with.
- **Stage two saves a window in azimuth.** That gives 30% of stage one's events on any seed, without a second track finder in C++. It reads every tracker and calorimeter hit, and takes 68 µs, where the reference menu's takes 72 to 80.
- **The reader uses only the destination,** after the site has stopped.

The reader first took a mask's time from its command. In a small run, 63 events of the next 42 ms were incomplete too. It now counts the 2 s back from the first event that was judged under the mask. That was changed before any run at full size. A [second reader](checks/changed-tests.md) then added a bound on the time after the command.

## First results

The machine was idle and virtual, with 32 AMD EPYC cores and one disk. The program was `473e875d` with the new step. The destination was always on the disk.

| Events/s | Stores | Seed | Result | Residence, median and worst, ms | Most open blocks | Movers behind, s | Cores |
|---|---|---|---|---|---|---|---|
| 95,000 | Disk | 1622020934 | **Failed:** 1,174,622 of 5,571,750 events were dead time, events were shed, and the drain of the rack was refused | 1,671; 3,057 | 49 | 11 | 20.4 |
| 95,000 | Memory | 1536788933 | Passed | 96; 597 | 13 | 11 | 24.9 |
| 70,000 | Disk | 1702415668 | Passed | 65; 561 | 9 | 5 | 19.4 |

In the failed run too, the reader found every saved event and summary once, and no gap in the IDs.

## The limits that they showed

The first remains, so all later runs have the stores in memory unless they say otherwise.

**The disk.** In the run that kept up at 95,000 events/s, the stores wrote 74.5 GB in a minute. By arithmetic, that is 44 GB for two copies of the parked events, 12 for two of the results, and 18 for three of the archives. With the destination it makes 1.35 GB/s, where `reference.yaml` needs 0.76 at that rate.
Under beam, the failed run's disk took 0.36 to 1.06 GB/s. From 23 s on the stores' load was 100%, and the processors spent up to 39% of their time waiting for the disk. Prescales had begun by 13 s, when the farm's load was 100% and the stores' 28%, so the farm is short of margin too. Leaving out the third copy of archives that are about to be freed would save only 8% of the bytes.

**A third of the farm.** At 95,000 events/s the farm's load was mostly 70 to 90%, and a rack of three can be spared only below 67%. The rack could be stopped only 17 s into its 22 s, against 2.3 s at 70,000. We take the load for the cause, though the verdicts were not recorded. So a run of three minutes, with three reboots, may well fail on a refused drain.

## Three bottlenecks

With histograms added, `52283076` failed on both machines that we had. Each has 32 virtual cores. On a Xeon, 120,000 events/s lost 17% of three minutes as dead time, and other work may have disturbed that run. An idle EPYC (Zen 3) failed at 80,000 and at 100,000.

The reader was wrong too. It took the summaries of incomplete events for their stream's, though they go to [quarantine](../docs/summaries.md#what-becomes-of-an-event), so no fill with a silent board could pass. It now looks for them, and for the whole quarantined events, in the quarantine's lists.

A profile at 80,000 events/s on the EPYC had no large item of its own. In cores, the farm nodes took 10.7, readouts 3.9, stores 3.5, the generator 3.4, the algorithms 2.2, movers 1.0 and control 0.8. What mattered was when the work came.

**Stage two's writing held up the beam.** A farm node has two threads there. Stage two cloned each saved event onto the heap, and encoded up to 32 MiB into a slice that it grew from nothing, for each result and again for each archive. So the builder waited for page faults and the collector. The events now go to memory that a runner keeps, and are encoded and sent 512 KiB at a time (`dffe18bf`).
This is that change alone, in turns on the EPYC, for 12 s at 60,000 events/s with 1% saved, 8 readouts and no faults. The first run was the machine's first fill.

| | Farm, CPU-s | Residence of 99%, ms | Worst, ms |
|---|---|---|---|
| Before | 81.3, 71.2, 69.2 | 117, 92, 62 | 198, 199, 200 |
| After | 63.0, 62.1, 60.1 | 58, 58, 56 | 82, 70, 87 |

The price is that each of a node's runners keeps as much memory as its largest parcel needed, which is up to about 50 MiB. A pool that all runners share was tried first. It hid that memory from the test that bounds an archive's.

**A board that fell silent set off a burst.** Residence peaked 11 to 13 s into every minute, even at 4,000 events/s, and the Xeon's site tipped over just then. We suspected the mask, and a farm node that returns at 10 s. But in a trace the delay began at the very first incomplete ID, and was in none of fetching, judging or writing.
Each builder saves up a budget for samples of incomplete events, and its limit was 8 MiB. So all twelve parked their next 70 events whole, of which stage two keeps few. Each incomplete event that was parked was also put together twice more and parsed, in case it had stray bytes worth keeping. The limit is now 1 MiB, and an event that only lacks a board is copied once (`6ea59a90`).
With both changes, on four shared cores at 6,000 events/s, the worst residence of a fill with one silent board went from 207 and 337 ms to 70 and 141 ms. That is two runs each, in turns.

**The drain of a rack was refused although the site could spare it.** `ok-to-stop` multiplied the farm's load by 12/8. With that check switched off or passed by luck, the load went from about 0.6 to between 0.7 and 0.9, and at 108,000 events/s from 0.75 to 0.9, with little change in residence. So the fill passed only if the load dipped below 67% while stage two waited for a payload.
Nodes on one machine share its processors, as the planner already knew. Where the whole farm is on loopback addresses, the check now compares the workers before and after, each up to the machine's processors (`c5197079`). It therefore predicts no rise here, which is too hopeful near the limit, where the fill would show dead time. Sites of several machines are judged as before. In one pair of fills with three farm nodes on four cores and a load near 100%, the old program refused to spare a node, and the new one rebooted it with nothing shed.

More threads for each farm node were tried and not kept. These are all the one-minute runs on the EPYC, each on a new seed.

| Program | Events/s | Farm's threads | Result | Worst residence, ms | Farm's cores |
|---|---|---|---|---|---|
| `52283076` | 80,000 | 2 | **Failed:** 3 events were parked unjudged. The rack could be stopped only after 20 s | 827 | 12.1 |
| | 80,000, stores on the disk | 2 | **Failed:** 10% dead time | 2,438 | 10.1 |
| | 100,000 | 2 | **Failed:** 6% dead time | 2,213 | 13.8 |
| With the first change, and no check of the farm's load | 85,000 | 2, 3, 4 | All passed | 556, 313, 366 | 11.0, 11.1, 11.4 |
| With the first two | 100,000 | 2 | Passed | 328 | 11.6 |
| | 100,000 | 3 | **Failed:** the drain was refused | 325 | 12.6 |
| | 108,000 | 2 | Passed | 235 | 12.6 |

A three-minute run at 4,000 events/s, on four cores that other work swamped, failed too. It had only the first change. Residence reached 1.26 s and events were shed while the board was silent, and one mask came 2.2 s after the silence began.

## Three minutes

These runs have all three changes, and the stores in memory.

| Machine | Program | Events/s | Minutes | Seed | Result | Residence, median and worst, ms | Most open blocks | Movers behind, s | Cores |
|---|---|---|---|---|---|---|---|---|---|
| Xeon | `00b56053` | 125,000 | 1 | 1536032502 | Passed | 68; 455 | 9 | 7 | 23.3 |
| EPYC | `f16926dc` | 105,000 | 3 | 1199845132 | **Failed:** 3.4% dead time, shedding, and two drains refused | 434; 2,216 | 60 | 46 | 27.4 |
| EPYC | `f16926dc` | 90,000 | 3 | 719287677 | Passed | 56; 584 | 12 | 12 | 22.5 |
| EPYC | `f16926dc` | 90,000 | 3 | 1287209144 | Passed | 46; 213 | 9 | 5 | 22.1 |
| Xeon | `e0003bb8` | 125,000 | Stopped after 1 | | **Failed:** about 30% dead time from the first seconds. Two small sites ran beside it, and the host took 1.5 cores | 2,317 at the worst | | | |
| Xeon | `e0003bb8` | 95,000 | 3 | 432759583 | **Failed:** the movers fell behind. Nothing was dead or shed, and the reader found everything. The host took 2.5 cores | 96; 427 | 13 | 51 | 24.0 |

On the Xeon the farm's load was about 0.85 both with the rack and without it. In the failed run the processors were 90% busy before any shedding, where they had been 80% busy at 108,000 events/s on another EPYC host. Once over its limit the site delivered 85,000 to 100,000 events/s, and took over a minute to come back. So the limit is now the processors, at about 26 cores, and a fill needs a margin below it. The rate of 90,000 was chosen after that failure.
