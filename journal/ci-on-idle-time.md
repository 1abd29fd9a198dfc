# CI's work on the sites' idle time

## The problem

At `e605018`, `.ci/run` took 25 minutes of 32 cores. [The queue](ci-queue.md) gave every package and site cores of its own, and ran the linters and the simulation in a phase before them. The aim was 15 minutes with no weaker test.

Cores were reserved far more than they were used. And some of the largest jobs never read the clock: under the race detector, the tests of `dispatch`, the ledger and `dispatch/host` took 507, 410 and 263 s on two cores each.

## What we changed

1. **Work that needs no clock runs at idle priority**, on all cores, beside the sites. That is the linters, the simulation and a short list of costly packages. Such a package is cut into eight jobs, since one goroutine with half of a core's time would outlast the whole run.
2. **Sites get one core fewer**, and the checker's drills three in place of six. A table of measured costs gives one back to a site that was over 75% busy, or is new.
3. **The longest jobs of a step start first**, by the same table.
4. **The environments from conda-forge are kept** between runs. Making them takes 12 s from a warm package cache.

The first run with these (`0d70e7b6`) passed in **16 min 56 s**, with the checker still on four cores. It had a warm cache of the dependencies' builds.

| Step | Core-minutes reserved | Used |
|---|---|---|
| Builds, which took 69 s | All cores | |
| `race-system` | 179 | 104 |
| `system` | 109 | 45 |
| `crew` | 61 | 16 |
| `checker` | 58 | 19 |
| `race-packages`, without the background's | 52 | 27 |
| `packages`, without the background's | 21 | 7 |

The background ended after 10 minutes, and the host took no time from the machine.

We have no run with only one of the changes, so their gains are computed. The packages had reserved 125 core-minutes in a run of their own, so moving some saved 51, or 1.6 minutes. The smaller sites saved about 140, or 4.4 minutes. The remaining 2 minutes or more came from the first phase, which now only builds.

Idle priority is not free. Two sites under the race detector, which are bound by the processor, took a fifth longer than on pinned cores with no background on them. So the plain system tests, which mostly wait, now come first and share the machine with the background.

The second run (`218e7d63`) had that order, the table of costs, and three cores for the checker. It took **16 min 15 s**, and failed only on [a race inside etcd](bugs/a-race-in-etcd.md). The checker saved 13 core-minutes and the packages 13. We had expected 20 more from the new order, but `race-system` reserved 180 as before, since its busy sites now got a fourth core.

**The aim of 15 minutes is missed.** The jobs reserve 467 core-minutes, and 15 minutes have room for about 435. The first two ideas below could close that gap.

## What we did not do

| Idea | What it would gain | Why not |
|---|---|---|
| Fewer threads for each process, with the farm's workers set explicitly | With `GOMAXPROCS` at 8 in place of 32, six sites under the race detector took 0 to 23% less time, and 8% less in sum | A local site takes its number of workers from that variable, so it needs a new key in the product for the tests' sake |
| Two calm sites on the same cores | Up to 100 core-minutes, by the table above | Their bursts would meet, and a starved site has faults that no test planned ([sites-at-once.md](sites-at-once.md)) |
| No race detector in the generator, which simulates its collisions afresh for each site | Not measured; it is the busiest process as a site starts | It is a weaker test |
| A list of affected tests for the quick check | | Go's own test cache already skips a package whose binary and inputs are unchanged, so `.ci/quick` just uses that |

We had guessed that the race detector's sleep at exit, or the initialisation of packages, made the commands slow. The rig already turns the first off, and the second takes 80 ms.
