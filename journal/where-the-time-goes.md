# Where the time goes on many machines

## The question

[The brief's test](the-briefs-test.md) fails, with slices of 300 to 450 ms and a worst residence of about 2 s. Which phase of a slice takes that time, how far is it from what the machines could do, and why are the last readouts last?

One machine cannot answer this, because it has no network and no machines of different speeds. A quarter of the site did not foretell the whole, so the smallest cluster that answers it is the whole: 250 machines of four cores, placed by [the first rule](the-briefs-test.md#the-rule-for-placing-the-nodes). It is measured before any change is chosen, and again after the changes. [The newest table](whose-tail.md#where-the-time-goes) is on a page of its own.

## The first table

This is the brief's test at its full size: 480 readouts and 200,000 events/s on 1,000 cores, with all its faults. Production, with 30 million events a second on 2,000 farm nodes, is far beyond any machines that we can borrow. The program is `52283076` with a trace, and the machines had AMD EPYC processors whose speeds differ by a factor of two or more. Each column is one fill, from 12 s to 75 s. [`time_table.py`](../bench/sites/time_table.py) prints the figures from the traces that `record.py` makes. [One machine](where-the-time-goes-on-one-machine.md) has a table of its own.

A fill lasts as long as its beam, so the time that matters is a slice's. The machines that take part in a slice are the 480 readouts, one builder and two stores.

| Times in ms are the median and the 99th percentile | The limit | 200,000 events/s | 100,000 events/s |
|---|---|---|---|
| Result | | Failed: 0.6% dead time, 89% partly built | Failed: 23% partly built |
| Events in a slice | | 543 | 585 |
| **Residence** | 175 | **705; 1,999** (worst 2,284) | **385; 1,147** (worst 2,089) |
| Waiting for a builder | 8 | 180; 2,264 | 41; 456 |
| Half of the readouts have sent, from the fetch's start | 70 | 95; 480 | 91; 205 |
| 90% have sent | 122 | 159; 638 | 160; 341 |
| The last has sent | 135 | 232; 761 | 211; 544 |
| *The long tail, from 90% to the last* | 13 | 51; 369 | 40; 337 |
| Further steps, for readouts that are fetched last | 0 | 106; 413 | Not counted |
| Judging | 6 | 19; 97 | 6; 25 |
| Writing to two stores | 16 | 53; 374 | 46; 226 |
| **A readout machine's cores:** computing | | 9% | 6% |
| sending, in the tunnel and the kernel's threads | | 17% | 12% |
| on disk | | 0.1% | 0.1% |
| ready, but waiting for the host | | 12% | 10% |
| idle, waiting for a grant | | 63% | 72% |
| **A farm machine's cores:** the same five | | 10, 22, 0, 20 and 47% | 6, 15, 0, 13 and 66% |
| **A store's cores:** the same five | | 6, 17, 2, 18 and 58% | 4, 12, 1, 15 and 68% |
| **A builder's time:** fetching, up to the 90% | | 47% | 26% |
| waiting for the last tenth of the readouts | | 10% | 9% |
| in further steps | | 9% | 9% |
| judging; waiting for stores | | 8%; 2% | 2%; 7% |
| waiting for the dispatcher to give it a slice | | 23% | 48% |
| **Why the last readout was last,** by the tails' time: its host took a core or more from its machine | | 85% | 79% |
| the builder asked it late | | 5% | 14% |
| the builder's own machine was held up | | 4% | 1% |
| it has a hot board, so more work | | 1% | 1% |
| none of these | | 5% | 5% |
| The five worst machines of 120 had | | 49% of the tails | 75% |

**How the limit is counted.** A slice of 543 events has 63 MB. The best tenth of the slices at 100,000 came at 470 MB/s or more, and a round trip takes 5 ms, which makes 135 ms to fetch. Two workers judge it in 6 ms. Two copies of its parked thirtieth take 11 ms and a round trip. Filling and assigning the slice take 8 ms, and reporting and releasing it two round trips. Smaller slices would lower the limit, but each costs a message to every readout. The typical event so takes 4.0 times the limit at 200,000, and 2.2 times at 100,000.

For the rate, the slowest readout machine moved 158 MB/s in the first probe. It has 1 KB of each event, or 0.7 KB packed, so the limit would be 225,000 events/s if machines kept their speed. They do not, as the next section shows.

The longest waits of the first column all came just after the dispatcher's death, as the readouts' memory overflowed. The second column's program traced only a slice's last step, so its phases count only the slices with one step, which are three quarters.

## What the table says

- **The machines mostly wait, so coordination comes first.** Cores are half to three quarters idle, and builders often have no slice, while slices queue for the planner's window. After the dispatcher's death, 314,000 events were queued with 56 slices in flight, and that was the dead time.
- **Fetching slow readouts last makes a site of this kind slower.** The set of such boards only grew, from 8 to 44. Nearly every slice then took three steps, each with a tail of its own.
- **The tail is a slower machine, and it cannot be moved or repeated,** since only one readout has a board's fragments. It can be begun earlier, by asking slow readouts first.
- **A starved machine cannot carry 200,000 events/s.** In the seconds in which a readout machine waited over two cores' time for its host, it got 0.8 of a core in the median, and 0.33 at the worst. It needs 1.0 at 200,000 and 0.7 at 100,000, and two thirds of that is the tunnel. There were about 260 such seconds in each fill, so two or three machines at any moment.

## A third rule for placing the nodes

This rule was written after two fills, and before any with it. Five readout machines had three quarters of the long tail, because their hosts were crowded, and their speeds in the probe had not foretold that. So the probe now also reads how long each machine waits for its host for each second that it runs. The machines are ranked by that alone, the least first, just before a fill, and placed as by the first rule.

**It did not help.** The first column above is the fill with this rule. Several of its worst readout machines had been among the best in the probe 90 s earlier, so a host's crowding moves within a minute. By the first rule, the fill at 200,000 had 1.4% dead time, 84% partly built, and a residence of 803 ms in the median and 2,293 at the worst.

## Does a larger machine get more of a crowded host?

A starved machine of four cores gets 0.55 to 0.8 of a core, and a readout machine needs 1.0. If the hosts share their processors by the machines' sizes, then readouts on eight cores would get enough, and a fill on them would show what Kestrel's own limits are. Before paying for that, 20 machines of four cores and 20 of eight each keep two cores busy for a minute, and record what they get.

Both sizes got their two cores: in the worst second of any machine each got 1.65, and in 99% of the seconds 1.8 or more. So either our own 250 machines crowd the hosts, or the stolen time is no share at all, but a wait each time a sleeping processor is woken. The next question is which. Sixty machines run the probe and time small round trips, once as they are and once with every processor kept awake by a loop of the idle scheduling class.

| Three runs each, in turn; the median machine, and the worst | As they are | Kept awake |
|---|---|---|
| Waiting for the host, for each second of running | 0.05 to 0.09; 0.9 to 2.3 | 0.16; 0.18 |
| MB/s sent | 249 to 254; 83 to 136 | 171 to 176; 94 to 134 |
| 99th percentile of a round trip, ms | 10 to 11; 30 to 55 | 31; 48 to 66 |

So the stolen time comes with waking. But a machine that never sleeps meets its own limit of four cores, of which its network takes a part. The worst machine was no faster, and all the others were slower, so the loops were dropped and the whole site was not run so.

## After the changes

The table led to changes in the planner, in the order in which readouts are asked, and in the change of dispatcher. The model shows their gains, but it has failed to foretell the real site before. So the whole site is taken again, placed by the first rule, to ask whether it still sheds when it has room, and whether a fetch is bound by its window or by the tunnel.

The program is `0e753960`, on a new set of machines. The middle column's build switched between four ways of fetching every 2 s. Every fault hit a node, and no audit found a violation. The slices' times are those of the commoner kind, which has several steps in the first two columns and one in the last.

| Times in ms are the median and the 99th percentile | 200,000 events/s | 110,000 | 60,000 |
|---|---|---|---|
| Result | Failed | Failed | Failed |
| Dead time | 0.008% | 1.9% | None |
| Unexamined by the low-priority line | 30% | 16% | None |
| Partly built | 79% | 68% | 29% |
| **Residence,** against a limit of 175 | 770; 1,868 (worst 2,591) | 639; 2,294 (2,896) | 336; 868 (1,413) |
| Waiting for a builder | 123; 1,006 | 169; 1,592 | 56; 314 |
| Half of the readouts have sent | 90; 511 | 76; 302 | 93; 191 |
| 90% have sent | 152; 654 | 131; 447 | 159; 318 |
| The last has sent | 260; 939 | 214; 922 | 199; 560 |
| *The long tail* | 74; 659 | 63; 790 | 27; 392 |
| Further steps | 119; 671 | 135; 659 | |
| Judging | 18; 97 | 11; 64 | 5; 23 |
| Writing to two stores | 43; 249 | 37; 229 | 34; 111 |
| A readout machine: computing, sending, disk, host, idle, % | 8, 14, 0, 12, 66 | 5, 11, 0, 10, 73 | 4, 9, 0, 10, 77 |
| A farm machine: the same | 9, 20, 0, 16, 54 | 6, 14, 0, 13, 67 | 4, 11, 0, 10, 75 |
| A builder: up to the 90%, the tail, further steps, no slice, % | 44, 18, 11, 19 | 29, 18, 13, 34 | 20, 6, 3, 66 |
| Of the tails: the last readout's host took a core or more | 95% | 94% | 83% |
| Of the tails: it was asked late | 2% | 3% | 7% |
| Cores that a starved readout machine got: the median, and the worst | 0.72; 0.34 | 0.63; 0.17 | 0.54; 0.24 |

These hosts were worse than the first, with 390 starved seconds in a fill against 260, and the crowding changes from minute to minute. So the two tables do not show what the changes gain. They agree with two of them: the dispatcher's death no longer left the site nearly idle, and being asked late is now a small part of the tail. Nothing was prescaled on the ramp.

## The final code

Since those fills the planner keeps its window open through a readout's pauses, a machine's readouts are asked in one burst, and marks come half as often. None of that has run on many machines. So the whole site is taken a last time, by the first rule, with the last release between two fills at the brief's rate, and then at half the rate.

The program is `f16926dc`. Only two fills were taken. The second of the new program was left out to save machine time. The one at half the rate never began, because our script started it on some machines while others still had the old fill's data, and control rightly refused.

| At 200,000 events/s; times in ms are the median and the 99th percentile | `f16926dc` | `e605018` |
|---|---|---|
| Result | Failed | Failed |
| Dead time | 534 events | 124,657 |
| Unexamined by the low-priority line | 40% | 64% |
| Partly built | 85% | 91% |
| **Residence,** against a limit of 175 | 737; 1,606 (worst 2,418) | 705; 2,064 (2,808) |
| Waiting for a builder | 66; 793 | It has no trace |
| Half, 90% and the last of the readouts have sent | 77; 470, then 128; 617, then 235; 989 | |
| *The long tail* | 81; 743 | |
| Further steps; judging; writing | 197; 719, then 16; 92, then 48; 305 | |
| A readout machine: computing, sending, disk, host, idle, % | 8, 12, 0, 16, 64 | |
| A farm machine: the same | 9, 19, 0, 18, 54 | |
| A builder: up to the 90%, the tail, further steps, no slice, % | 42, 21, 14, 14 | |
| Of the tails: the last readout's host took a core or more | 95% | |

These were the worst hosts of the three sets, with 693 starved seconds. Against the first table, slices wait a third as long for a builder, and the time has moved to the starved readouts.

## What stands in the way

**Readout machines that their hosts starve.** They make 95% of the long tail at the brief's rate, and every event needs every readout. Such a machine gets 0.5 to 0.7 of a core, and at times 0.2, for seconds on end. An average readout machine needs 0.9 at 200,000 and still 0.5 at 60,000, since most of its cost is the tunnel's and comes with each wake-up. Kestrel's own part, with the generator, is a third. So even a readout that cost nothing would not carry 200,000 events/s through those seconds, and lowering the rate by 70% did not make the test pass.

Choosing machines by speed or by stolen time, keeping their processors awake, and [more and smaller machines](the-briefs-test.md#the-second-rule) were all tried. The planner is not blameless: in [the model](a-limit-that-confirms-itself.md) it still sheds for a stall of over a second that the memory could have ridden out. What has not been tried is hosts that are not shared, which we cannot borrow. Until then nobody knows whether Kestrel would pass there.
