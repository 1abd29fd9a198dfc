# A production fill

Each feature had been tested alone, and never all of them together at speed. [`bench/production`](../bench/production) does that in one command.
The aim is three passes of three, each of three minutes at 95,000 events/s, which is about 70% of the top rate of `reference.yaml`.
**That aim is not shown.** Only the three one-minute runs below were made at full size. Histograms do not exist yet, so the fill has none.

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

## The limits that they show

Neither is fixed.

**The disk.** In the run that kept up at 95,000 events/s, the stores wrote 74.5 GB in a minute. By arithmetic, that is 44 GB for two copies of the parked events, 12 for two of the results, and 18 for three of the archives. With the destination it makes 1.35 GB/s, where `reference.yaml` needs 0.76 at that rate.
Under beam, the failed run's disk took 0.36 to 1.06 GB/s. From 23 s on the stores' load was 100%, and the processors spent up to 39% of their time waiting for the disk. Prescales had begun by 13 s, when the farm's load was 100% and the stores' 28%, so the farm is short of margin too. Leaving out the third copy of archives that are about to be freed would save only 8% of the bytes.

**A third of the farm.** At 95,000 events/s the farm's load was mostly 70 to 90%, and a rack of three can be spared only below 67%. The rack could be stopped only 17 s into its 22 s, against 2.3 s at 70,000. We take the load for the cause, though the verdicts were not recorded. So a run of three minutes, with three reboots, may well fail on a refused drain.
