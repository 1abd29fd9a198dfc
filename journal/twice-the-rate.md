# Twice the rate, from 480 sources

## The question

Does `bench/sites/480-readouts.yaml` pass at 400,000 events/s on 1,000 cores with no spill? Is that 1.5 times the top rate of `f2fe9f4` on the same machines?

One machine cannot answer this. It carries an eighth of that rate, and it has neither a network nor machines of different speeds.

## The answer

No. No fill passed on these machines, with either program, even at 200,000 events/s. The top rate of `f2fe9f4` was therefore not found, and nor was the ratio. Between faults, both programs built 280,000 whole events a second.

The runs did show that the new dispatcher was far worse than the old one on a large site. That is mended, and the last two fills had no dead time.

## The roofline

The machines' network is a tunnel that runs on their own cores. These are the cores in use at about 220,000 events/s, from one fill of each program.

| | `f2fe9f4` | New |
|---|---|---|
| Tunnels and the kernel's workers, at the readouts and in the farm | 108 and 119 | 92 and 114 |
| Readouts and generators | 58 and 26 | 51 and 19 |
| Farm nodes and their workers | 50 | 52 |

So nearly two thirds of the cost is the tunnels', and it follows the bytes. If Kestrel's own code cost nothing, the rate would rise only 1.6 times. At 400,000 events/s the mean machine would be about 70% busy. But machines with the same work differed by a factor of 2.8, because their hosts took up to 1.2 of their cores, and the slowest readout sets the pace. A hot board must also send 260 MB/s after packing, and a third of the four-core machines sent less than that in the probe.

A quarter of the site, with 120 boards on 65 machines of four cores, was used to look for anything that would help. Each row is one fill whose rate rose in steps.

| Variant | Prescales began at, events/s |
|---|---|
| Never packing | 320,000 |
| Always packing, which saves a quarter of the bytes | 480,000 |
| Always packing, with no throttle on the links | 480,000 |
| `f2fe9f4` | 480,000 |
| The default, which packed nearly every piece | At once |

The last row was the first fill of this shape on those machines, and we put it down to cold links. It was more likely the first sign of the fault described below, and should have been followed up before the large site was started.

## The rule for choosing machines

This rule was written before the first run at full size, and after the trials with a quarter of the site. The site has 29 virtual machines of four cores and 294 of three, which is 998 cores. `bench/sites/probe.py` measures how much each can send and receive.

- The 24 fastest machines of four cores each get one hot board. The other five run control and the two farm nodes that dispatch.
- The 114 fastest machines of three cores get the other boards, the next 30 get the stores, and the slowest 150 are the farm.

No machine is replaced for being slow. Both programs run on the same layout, which `bench/sites/layout.py` writes.

**The second rule** was written after three fills on that layout, and before any on the next. The probe had not foretold which machines their hosts would starve. Each machine is now ranked by the processor time that it used or had stolen in those fills, against the median of the machines with the same work. The best 150 get the readouts, each in proportion to its speed, and a hot board goes only to a machine that sent at least 300 MB/s in the probe. The stores and control stay where they were, and the farm gets the other 138.

## Every fill

The fills are in the order in which they were taken. The machines grew more crowded meanwhile, so rows that are far apart do not compare well. A staircase has no faults, and raises the rate from 168,000 to 532,000. The other fills have 75 s of beam. In the nine fills on the second layout, every fault hit a node and no audit found a violation.

| Layout | Program | Events/s | Dead time | Unexamined by the low-priority line | Partly built | Median and worst residence, ms |
|---|---|---|---|---|---|---|
| First | New | Staircase | 8,826,041 | 4,927,448 | 5,037,733 | 1,933; 7,347 |
| | New | 400,000 | 7,036,988 | 16,217,208 | 17,972,447 | 1,278; 7,065 |
| | `f2fe9f4` | Staircase | 685,076 | 9,215,430 | 9,213,043 | 901; 2,092 |
| Second | `f2fe9f4` | 280,000 | 488 | 447,171 | 447,089 | 270; 1,981 |
| | New | 280,000 | 4,640,291 | 6,086,178 | 9,476,045 | 639; 2,744 |
| | First attempt | 280,000 | 0 | 6,326,550 | 15,861,662 | 639; 2,300 |
| | The same, with no measuring on links and smaller slices | 280,000 | 368,257 | 2,117,163 | 11,798,180 | 451; 2,902 |
| | Second attempt | 200,000 | 547,676 | 3,845,462 | 6,542,357 | 418; 2,544 |
| | `f2fe9f4` | 200,000 | 200,948 | 537,947 | 537,838 | 258; 2,684 |
| | Second attempt | 400,000 | 0 | 8,145,328 | 21,817,724 | 639; 2,406 |
| | **As kept** | 280,000 | 0 | 1,387,312 | 12,109,401 | 434; 2,250 |
| | **As kept** | 200,000 | 0 | 0 | 4,293,227 | 369; 1,641 |

## The dispatcher throttled a site that had room

In the bad fills the farm was 6% busy, about six slices were in flight, and most of the beam was dead time. In some, prescales rose in the first second, at a tenth of the site's capacity. A build that logged the dispatcher's estimates four times a second showed two causes.

**Speeds measured on links were far too low.** Builders [report the readouts that keep them waiting](measuring-a-readout-on-its-links.md) for over 40 ms, and the dispatcher adds up what those links bring. On this site an ordinary attempt waits 70 to 100 ms for its slowest readout, and one lost packet costs 200 ms. So a few links of 140 always lagged, and their bytes were taken for all that the readout could send.

**Slices in two steps had grown to 5,500 events**, against 1,700 before [slices were enlarged](larger-slices.md). They took 0.75 s with no queue anywhere. A readout's limit allows about 0.4 s of work in flight, so each round delivered less than the last, and the limit followed it down.

| Option | Result |
|---|---|
| Believe a lag only if many of the busy builders report it | In the first and second attempts. It failed at a fill's start, when few builders are busy. Removed |
| Allow for the writes' time on top of a readout's limit | In the first and second attempts. Slices of 0.75 s still throttled the site, and in the model a hidden queue delivered 5% less. Removed |
| Allow a rising beam more in flight | In the first attempt, and never committed. In the model, dead time past a port's limit rose to 3.2 s, where 2.5 s is allowed |
| On a large farm, believe a lag only if it is twice an attempt's other time | Alone, it failed the same model, in which the slow port is real |
| **The same, unless the attempts that have ended blame that machine too** | Kept |
| **Let a slice in two steps grow to only 2.5 times a whole one** | Kept |

The two changes that were kept were measured only together.

## What is left

- A change of dispatcher takes residence to 1.6 s or more, in both programs. In several fills a readout then took the duty from the new dispatcher, which had one of the slowest machines, and held the whole site up. We did not find out why.
- Once a readout is fetched last, it stays so for tens of seconds. We suspect the probe, which tolerates 31 ms on a site whose waits vary by more.
- An ordinary slice takes 350 ms, against 270 for `f2fe9f4`, and the larger slices save only a seventh of the readout machines' time here. Smaller ones may suit such a network better.
