# The brief's test on many machines

## The question

Does [`480-readouts.yaml`](../bench/sites/480-readouts.yaml) pass at 200,000 events/s on at most 1,000 cores, in five fills of five? It has 480 readouts and no spill. Farm nodes die, hang and limp, and then the dispatcher, a rack and control's leader are killed.

One machine cannot answer this. It carries under half of that rate, and it has neither a network nor machines of different speeds. [The last attempt](twice-the-rate.md) failed, and the handover, the planner and the readout have changed since.

## The answer

**No.** None of the 13 fills of the whole site with a new program passed, at rates from 60,000 to 200,000 events/s, so five in a row were not tried, and nor was packet loss. A quarter of the site passed at 200,000 and at 300,000. This page has the first six fills, and [where the time goes](where-the-time-goes.md) has the other seven, with the measured limit.

The main cause is that the hosts of these virtual machines starve some readout for seconds in every fill, and no design can build whole events meanwhile. The planner also shed when it need not, and [most of that has been mended](a-limit-that-confirms-itself.md) since. [Four later fills](whose-tail.md) failed too, but had no dead time.

## The rule for placing the nodes

This rule was written before any machine was started. The site has 250 virtual machines of four cores, because their network delays the first packet to a peer once there are more than 256. `bench/sites/probe.py` is run once, and the machines are ranked by the lesser of what they sent and received. `bench/sites/layout.py` then gives the fastest 120 to the readouts, the next two to the dispatchers, three to control, 20 to the stores, and the slowest 105 to the farm. No machine is replaced or moved for being slow, and every program runs on the same layout.

A quarter of the site comes first, with the same load on each machine. It has 120 boards and events of 30 KB, on 30 machines of readouts, 26 of the farm, six of stores, two dispatchers and three of control. A quarter as many farm nodes are hit by each fault, rounded up.

## The first machines

The program was `abe0cd8c`. Every fault hit a node, and no audit found a violation. In the probe, the quarter's machines moved 86 to 397 MB/s each way, and the whole site's 66 to 367.

| Site | Program | Events/s | Result | Dead time | Partly built | Median and worst residence, ms |
|---|---|---|---|---|---|---|
| Quarter | `abe0cd8c` | 200,000 | Passed | 0 | 0 | 217; 759 |
| Quarter | `abe0cd8c` | 300,000 | Passed | 0 | 0 | 217; 844 |
| Whole | `abe0cd8c` | 200,000 | Failed | 0 | 29% | 434; 1,735 |
| Whole | `e605018` | 200,000 | Failed | 0 | 71% | 672; 2,551 |
| Whole | `412acbaf`: no window, no ladder, 600 events a slice | 200,000 | Failed | 0.2% | 0 | 352; 3,526 |

**The quarter did not foretell the whole.** It has the same bytes on each machine, but a slice there has 2,064 events and 60 MB, and is fetched in 110 ms. A builder receives about 400 MB/s through its tunnel, so on the whole site a slice of 600 events already takes 190 ms, and brings three times as many messages for each byte. The whole site also waits for the slowest of 120 machines, and not of 30.

**The planner held back a site that had room.** The dispatcher's trace showed four ways, and the last row of the table is the control: with no planner, the site held the beam and caught up at 245,000 to 310,000 events/s.

- On the ramp, at a tenth of the full rate, it took what six machines had just delivered for their limits, and prescaled.
- After one stall of one machine, the window allowed less work in flight than a slice's time needs. Less was then delivered, and the limit followed it down, from 89% of the beam to 39%. Slices were waiting only 30 to 60 ms for that machine.
- Slices grew from 700 events to 1,200, and from 280 ms to 480, just when the site was behind.
- Readouts were fetched last from a backlog of 0.4 s, which this site has when it is well.

**The hosts take the readouts' processors away.** A readout machine needs one of its four cores, of which Kestrel's readouts and generators are 40% and the tunnel is the rest. Yet in every second, the worst of the 120 was 70 to 95% busy or waiting for its host. It was seldom the same machine from one fill to the next, and the probe did not foretell it. In the control, one machine let only a quarter of the beam through for 2 s. No design can build whole events within a second then.

## The second rule

This rule was written after those fills, and before any on the next machines. A tunnel carries about as much on three cores as on four, so more and smaller machines give both the farm and each readout more room. The site has 333 machines of three cores, ranked by one probe as before. The fastest 176 get the readouts, so each has one hot board or three others. Then come two dispatchers, three of control, 18 stores and 134 farm nodes.

## The second machines

The program was `d3bb4300`, in which the planner no longer throttles such a site, and a faltering builder is hedged early. Every fault hit a node, and no audit found a violation. Eight machines moved nothing in the probe, perhaps because they began it late, and so they joined the farm.

| Events/s | Result | Dead time | Partly built | Median and worst residence, ms |
|---|---|---|---|---|
| 200,000 | Failed | 0 | 41% | 369; 1,873 |
| 130,000 | Failed | 0 | 14% | 336; 2,176 |

Nothing was shed on the ramp any more. The fills showed three further things.

**These processors lack AVX-512,** so packing ran in portable code. Readouts and builders took twice the processor time that they had taken on the first machines. That led to [the kernels for AVX2](packing-pieces.md#processors-without-avx-512).

**A successor believed its first results.** Half a second after the dispatcher was killed, the next had only 20 slices in flight. It took what those delivered for the limits of three readouts and of the farm, and went to the top of the ladder. A quarter of a second later the site delivered 180,000 events/s.

**A machine on a crowded host gets about 0.6 of a core,** whatever it asks for. These are the machines that began the worst episode of each fill, over the seconds around it.

| Fill | Machine | Cores that it needs | Cores that it got | Cores' time spent waiting for the host |
|---|---|---|---|---|
| 200,000 | One hot board | 0.83, of which the tunnel is 0.45 | 0.43 to 0.69 | 1.4 to 2.0 |
| 130,000 | Three boards | About 0.7 | 0.25 to 0.63 | 1.4 to 2.3 |

So even a readout that cost nothing would hardly carry a hot board through such a time. Lowering the rate by a third did not help, because the messages and the tunnel's wake-ups hardly fall with it.

## The third machines

The question was whether a successor still sheds, and which rate passes. These machines follow the first rule, with 250 of four cores.

The program was the planner of `7f7aff0d`, in which a successor measures nothing until its slices have had time to end. Every fault hit a node, and no audit found a violation. These machines moved 30 to 325 MB/s in the probe, so they were the slowest of the three sets.

| Events/s | Result | Dead time | Partly built | Median and worst residence, ms |
|---|---|---|---|---|
| 200,000 | Failed | 0 | 33% | 451; 2,153 |
| 100,000 | Failed | 0 | 4% | 336; 1,523 |

At 100,000 nothing was shed for the first 66 s, through every fault of the farm, the dispatcher's death and the rack's. The dispatcher's death still took residence to 1,184 ms. The shedding came with stalls of two readout machines, the first of them just as control's leader was killed. At 200,000 the site shed on the ramp, at the dispatcher's death, and at several stalls.

## What is left

This was the list after the third machines. The first two items are [fixed in the model](a-limit-that-confirms-itself.md), and [the handover](a-handover-on-many-machines.md) has been shortened.

- **The ramp can still shed.** One second into the fill at 200,000, at a tenth of that rate, the planner took what three machines had delivered for their limits, closed its window and climbed to step 10. The backlog was a twentieth of the readouts' memory. The site's model does not show this.
- **The window still follows a false limit down.** After a stall at 100,000 it held 34 slices in flight with 50,000 events queued, while slices waited only 100 ms for the machine that it blamed.
- **A change of dispatcher takes over a second,** where an ordinary slice takes 300 ms.
- **The short retransmission timeout fires on starved machines.** These fills had 3,000 to 18,000 timeouts, and that of `e605018` had 346. We do not know whether they cost time.
- **A fair test needs hosts that are not crowded.** Only those can show whether the three faults above are all that is left.
