# When builders cannot see what they wait for

## The problem

[The model](one-model.md) passed its rig and then collapsed on 130 one-core machines. At 78,000 events/s, with one calorimeter readout short of processor, it lost 2.40 million events where `6bf5b62` lost 1.96 million.
It named the farm half of the time, and the farm was a fifth busy. Our first guess was that a builder's window was full of grants to the slow readout. That happens, but it was the smaller part.

The dispatcher's trace, four lines a second, showed three things at once. The mean wait for a readout stood still at 59 ms for seconds on end. Attempts in flight rose from 45 to 110. And slices had 110 events where they should have had 409.

1. A builder recorded a wait only when a piece arrived. An attempt that waited for the slow readout until it was given up therefore reported no wait at all, and its whole time counted as the farm's own.
2. A farm that looks slow gets smaller slices, so that they finish in time. That made four times as many messages for the readout that was short of processor.
3. The bound on work in flight allowed for "the time that attempts spend elsewhere", which was the typical time less the wait. A hidden wait thus raised the bound, which lengthened the wait.

## The rig

The rig now has `hidden`, the share of each wait that a builder takes for its own work, and `grants`, a builder's cost for each message. With 75% hidden it failed as the machines had: a first-step machine at 30% of the beam delivered nothing at all.

Each cell has the seconds of beam that were dead in 20 s of trouble, as the mean of two seeds. The changes add up from top to bottom, so the step from one row to the next is what that change gains.

| | First-step machine at 30%; 75% hidden | At 60%; 40% hidden | At 70% with a spill; 40% hidden | Ten such machines at 80%, drifting; 40% hidden | A port at 60%, which reports no load; 75% hidden | A farm of 12% |
|---|---|---|---|---|---|---|
| Before | 18.01 | 6.86 | 6.08 | 2.95 | 7.54 | 1.08 |
| A machine that queues is believed, by its processor's busy time | 14.69 | 6.86 | 6.08 | 2.95 | 7.54 | 1.08 |
| Slices do not shrink while a readout or the stores are the bottleneck | 12.89 | 6.86 | 6.03 | 3.25 | 7.54 | 1.08 |
| At most 0.25 s is allowed for time spent elsewhere | 12.64 | 6.19 | 3.83 | 2.29 | 7.54 | 1.08 |
| The menu says which boards every event needs, where the dispatcher had to reach the top level to learn it | 12.25 | 5.80 | 3.71 | 2.07 | 7.54 | 1.08 |
| Slices in two steps keep 0.6 of a slice's bytes, with up to 3.5 times the events | 11.63 | 4.55 | 2.35 | 0.77 | **9.49** | **1.36** |
| `6bf5b62` | 12.66 | 5.86 | 3.50 | 1.44 | 5.92 | 4.15 |

Counting the waits of attempts that are cut short is in the builder, and the rig never had that fault. Its test is in `internal/farm/fetch`.
Larger slices lose in two cases. A very slow farm takes longer to show a new level. And a port that reports no load, with three quarters of its wait hidden, is taken for the farm. Machines hid about a third.

## What did not help

| Tried | Dead time over all 36 cases | Why it left |
|---|---|---|
| Nothing (the fourth row) | 98.9 s | |
| Ignoring the farm's estimate while another resource is the bottleneck | 99.8 | No gain |
| Never letting the farm's limit fall below its busy time | 99.8 | No gain |
| Bounding a builder's second slice in two steps too | 110.7 | A farm of 12% lost five times as much |
| Skipping work that would miss its deadline at every level, with and without a margin | 99.4, 99.8 | No gain |
| Starting work younger once dead time has begun | 100.3 | No gain |
| A cap of 0.75 s of delivered events in flight, once dead time has begun | 79.1, against 80.8 | It helped only the case of the hidden port, and was one more rule |

## Three more faults that the rig then showed

- **A menu cannot say what its protected lines fetch in the second step.** With lines that need 70% of the bytes, the ladder believed that level 0 was enough and lost 0.4 s of beam. It now measures the difference, which also keeps large slices within their builders' memory.
- **A backlog that grew slowly started the ladder too late.** The oldest event was 1.47 s old by then, and the first slices of the new step took it past 1.8 s. The oldest event's age now counts as well as the backlog's size.
- **A new dispatcher began at level 0.** With a sixth of the farm it stayed there for 0.9 s, the oldest event reached 1.73 s with a spill, and 0.07 s of beam was lost without one. Builders now tell it the rung of their last slice, and the oldest event reaches 1.1 s.
  It also took the beam for three times its rate, because it divided a block's events by half a second.

A light beam's spill is no longer held. At 2 MB/s a spill costs a starved readout nothing, and holding it shed events on a crowded machine with the spill empty.

The independent check found one more, on 30 one-core machines. A readout came back from a power loss, its feeder's backlog filled its core, and 923 events were built in two steps with the spill nearly empty.
On the rig it took two changes to stop that: the spill was held because the readout was saturated, and then distrusted because the site carried less. Now neither counts against a machine that has just come back, or that is taking a feeder's backlog.

## On 130 one-core machines

Bare sockets carried 55,300 events/s. Each row is one fill of 40 s, with farm nodes and control's leader killed, and with the first five rows of the table above. The last column is the most that a host took of a readout's core.

We also tried trusting the spill of a saturated readout, since on these machines a byte costs far more to send than to write.

| Events/s | The spill of a saturated readout | Dead | Built in two steps | Spilled | Taken |
|---|---|---|---|---|---|
| 42,000 | Held | 0 | 1.0% | 1,656 | 26% |
| 42,000 | Trusted | 0 | 0 | 240 | 25% |
| 52,000 | Held | 0 | 3.9% | 720 | 24% |
| 52,000 | Trusted | 0 | 5.3% | 13,339 | 25% |
| 65,000 | Held | 80,461 | 43% | 73,006 | 40% |
| 65,000 | Trusted | 37,659 | 50% | 54,175 | 38% |

The totals do not decide it, but the traces do. With the spill held, all dead time came in four seconds in which the host took most of a first-step readout's core. With it trusted, the dead time came from the trust itself:
the spill fell behind, and the ladder began when the oldest event was already 1.4 s old. So it stays held. In both, a readout was named throughout, and slices kept their size.

A second cluster ran every change above, and packed pieces too. Bare sockets carried 58,100 events/s, and no host took over 20% of a readout's core.

| Events/s | Program | Dead | Built in two steps | Spilled | Fetched again | Level |
|---|---|---|---|---|---|---|
| 43,000 | Now | 0 | 0 | 0 | 6,046 | 0 |
| 50,000 | Now | 0 | 0.7% | 5,168 | 15,898 | |
| 50,000 | `6bf5b62` | 0 | 43% | 61,881 | 198,228 | |
| 55,000 | Now | 0 | 1.0% | 480 | 17,263 | 0 in 111 samples of 113 |
| 72,000 | Now | 47,597 | 78% | 30,340 | 19,405 | 8 in 113 samples of 114 |

At 72,000 the calorimeter's readouts were saturated and delivered about 97% of the beam, which no level changes.

## On 480 readouts

The site was laid out as in [the first runs](one-model.md#on-480-readouts). One machine of six tracker readouts lost 53 to 58% of its time to its host in every fill, and another up to 37%. The first carried about 110,000 whole events/s.
We did not replace it, and so have no run at 90% of this site's top rate. Alarms named that machine in the two fills whose history we read, within 2 s of the first prescale.

| Fill | Dead | Built in two steps | Spilled | Residence, ms: median, 99%, worst |
|---|---|---|---|---|
| Steps of 5 s from 160,000 to 320,000 | 100,433, all in the last step | 70% | 522,986 | 868, 3,211, 5,751 |
| `third-of-farm.yaml` at 200,000 | **0**, where the model had first lost 417,818 at 170,000 | 71% | 33,733 | 803, 1,409, 2,101 |
| 290,000 for 22 s, then 202,000 | 356,703, nearly all in the last 4 s at 290,000 | 72% | 543,739 | 967, 1,671, 2,171 |
| `limping-farm.yaml` at 165,000 | 59,453 | 45% | 189,109 | 705, 1,671, 2,122 |

With 25 farm nodes left, the site carried 200,000 events/s at levels 4 to 6. With slices only 1.75 times as large, 25 had carried 180,000 at the top level, on other machines and without packing.
`third-of-farm.yaml` still failed its limit of 2 s for residence. In place of the earlier 18% at 285,000, and `6bf5b62`'s 36%, 3.5% of a fill at up to 290,000 was dead, but the clusters and the fills differ.

One fill never started, because we began it 3 s after the last, and a new control met a store of the old site. Control was right to refuse, and that cost 45 core-hours.

## What is still wrong

- **If every readout's link is equally full, the farm is named.** No wait stands out, and the readouts' processors are idle. A readout could tell: while its own port is the limit, packets wait in its kernel's queue, and `SO_MEMINFO` shows that. We have not built it.
- **A readout with 2% of a core loses events for two seconds or so**, until the level has settled, and often more with a spill than without. On eight-core machines, 4 pairs of fills in 9 were no worse with a spill, and 6,800 events were lost on average with one. Before slices were enlarged, three pairs had lost none.
  Six large slices, the fewest that may be in flight, outlast their deadline there. We tried three cures. At most 1.75 times the events passed 2 pairs of 7, and lost 4,900. No enlarging on a small site passed 6 of 7, and lost 1,700.
  Enlarging only up to 21 ms of what the site delivers passed 4 of 8, and lost 1,600, but gave a farm that only twitches dead time below the top level. Try that again, for readouts alone.
- The builders' busy time is wall time, most of which is latency on a large site. So the farm's load is overstated there.
- The level follows a machine whose speed changes twofold within a second, and is then not steady.
- The dispatcher has 55 named constants and 2,441 lines, against 51 and 1,587 at `6bf5b62`.
