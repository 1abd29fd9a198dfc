# Why a site of 480 readouts tipped over

## The problem

At 60,000 events/s, `bench/rate/fan-in.yaml` needed about 22 of a machine's 32 cores. Yet some fills gave out an eighth of their events again, shed, and had dead time, with a quarter of the cores unaccounted for. A site that had fallen behind built fewer events than before, with more processor time. One fill ended with incomplete events although no readout was hit, and another never finished its recovery.

We reproduced all of that on 12 Xeon cores of a shared machine at 28,000 to 34,000 events/s, and on virtual machines of 32 EPYC cores. The speed of both drifted by a tenth or more between fills, so **a pass or a failure says little here**. The evidence is in counts: each thread's time in run queues (`bench/rate/wakeups.py`), traces of the kernel's scheduler, and the builders' log of each slice.

## The roofline of this shape

At 100,000 events/s, or 12 GB/s, slices of 2,048 events make 23,400 pieces a second of 512 KB.

| Term | A second | The least for each | The least cores | At `82cfcf6f` |
|---|---|---|---|---|
| Bytes: three crossings of memory, verifying and judging | 12 GB | | 6 with fast memory, 15 with slow | |
| A piece at the readout: one wake-up, four system calls, eight packets | 23,400 | 40 µs | 0.9 | 98 µs and eight calls, without Go's scheduler |
| A piece at the builder: up to one wake-up, three calls | 23,400 | 35 µs beyond its bytes | 0.8 | About 80 µs and nine calls |
| A mark: two wake-ups, four calls | 11,700 | 50 µs | 0.6 | 137 µs |
| A call of the dispatcher or a watcher: two wake-ups | About 4,000 | 50 µs | 0.2 | 72 µs |

The least times are those of [bare sockets](cost-of-a-piece.md), and estimates for marks and calls. So messages need 2.5 cores and under 80,000 wake-ups a second. The site switched 165,000 times a second at any rate from 20,000 to 65,000. In a readout, only a third of the switches had a grant, mark or call behind them.

## Where the idle cores went

There were two parts.

**The host took them.** In most fills on the virtual machines of 32 cores, `steal` reached 4 to 11 cores, for seconds or for the whole fill. The earlier figures added up the processes' own time, so they counted that as idle. The guest then also leaves 5 to 7 cores idle, probably because a slice needs all 480 readouts, and some are always queued on a core that the host has taken. No site at 70% load survives that, and it is no fault of Kestrel's.

**The kernel could not see the load.** With no steal, 1.1 of 12 cores were still idle while 400 threads waited. Each board program had a session of its own, which with `kernel.sched_autogroup_enabled` is a scheduling group. All the nodes together then weighed as much as one generator. We infer that the balancer evened out the generators, and ignored the nodes' queues: nearly all of the long waits that we looked at were on one core.

| One overloaded fill each, traced for 4 s | Idle cores while threads wait | The farm's wait for a core: 99.9%; worst | The readouts': 99.9% |
|---|---|---|---|
| A session for each board program | 1.08 | 237; 407 ms | 98 ms |
| **A process group for each** | 0.57 | 111; 228 ms | 46 ms |
| That, and `SCHED_BATCH` for all | 0.80 | 184; 464 ms | 62 ms |

A dispatcher counts as hung after 150 ms, and a builder after 284. So the tail of those waits changed the dispatcher 20 to 36 times in a fill.

| At 30,000 events/s, keeping up, with process groups | The farm's threads waiting | Their wait: 99% | Given out again |
|---|---|---|---|
| Equal priorities | 14 | 14.3 ms | 24,258 |
| **Readouts and generators at a niceness of 5** | 4 | 2.6 ms | 0 |
| A time slice of 0.5 ms for the farm, which needs Linux 6.12 | 4 | 2.5 ms | 0 |

Pinning each readout and its generator to a core was worse: the worst residence was 3.6 s against 2.0.

## Why it did less with more

| Cause | Evidence | Fix |
|---|---|---|
| A successor took the pace of a busy site for the builders' own | Slices fell from 1,400 events to between 100 and 300, so there were five times the pieces | It inherits the size of the slices that builders hand over |
| Slices in two steps shrank for their low price, though they took as long | The same | They keep the number of events |
| A site that was never at ease never learnt how large slices could be | After a steep ramp to 70,000 events/s they stayed at 1,161 events | On one busy machine the throughput sets their size |
| Stage one's time by the clock capped the size, and was mostly a wait for a core | At 69,000 events/s slices had 1,088 events. We inferred this cause from the code | On one busy machine its processor time counts |
| Up to 90 slices shared the processors, and all were late | Fetching took 300 to 1,200 ms, against 45 | A window on the work in flight. It begins at a load of 60%, since the readings are 2 s old and a swamped machine shows only 90%. Hedges wait for it |
| Late readouts polled | Their switches rose from 50,000 a second to 130,000 with hardly more pieces. The load meter woke up to 28 times a second, and the spiller 20 with no spill | Twice and three times a second. In the next overloaded fill they switched 66,000 times |
| The dispatcher built slices too, on farms under 32 | The first slow slice of one collapse was its own | Its builder goes last on farms of 12 or more |
| A returning farm node cleared four slots | About 2 s of processor time for each node, of which a rack has three | It clears only its share of the beam in flight: one or two slots |
| Losing a tenth of the builders counted as a known shortage | The ladder began at an age of 0.7 s | On one busy machine, lost builders explain nothing |

An earlier round had found two more. Late readouts parsed `/proc/stat` with `Sscanf` and measured a disk that they did not use, for 13% and 6% of their time.

## The result

**The aim of 100,000 events/s is missed, and no rate has passed three fills of three.** These are all the fills of [`fan-in-faults.yaml`](../bench/rate/fan-in-faults.yaml) with every change above, on two virtual machines of 32 cores and on new seeds. The program also had that day's cheaper generator, readouts and control. `e605018` was not run beside it. It had earlier passed at 25,000 events/s, and failed at 45,000.

| Events/s | Passed | Worst residence, ms | Remark |
|---|---|---|---|
| 55,000 | 2 of 2 | 874, 766 | 17 or 18 cores |
| 65,000 | 1 of 2 | 2,176, 776 | The host took 1 to 3 cores in the failure |
| 75,000 | 1 of 3 | 852, 3,565, 2,111 | 23 cores when it passed. The host took 3 cores in the first failure, which had 9% dead time, and none in the second |
| 90,000 | 0 of 1 | 2,592 | It shed, with 0.2% dead time |
| 85,000, with no faults | 1 of 1 | 721 | 24 cores |

All three failures at 65,000 and 75,000 began at the end of the ramp, about when the first builder was killed. The pass at 75,000 cost 2.6 CPU-s/GB, so 100,000 would need about 28 cores. With only the changes on this page, and without the last rule for slices, 40,000 passed once. 55,000 and 62,000 then failed once each, with no dead time and a worst residence of 1,250 and 1,472 ms. The fixes in the table above were not switched off one at a time on real processes, so their separate gains in rate are not known.

### Beside the last release

`e605018` and `8adb4fd8`, which also has the cheaper readout, generator and heartbeats, then took that scenario in turn at 55,000 events/s, on new seeds. The host was busy, and the last column is how long the 32 cores waited for it in all, during a run of about a minute.

| Program | Result | Dead events | Worst residence, ms | Nodes; generator, in CPU-s/GB | Waited, s |
|---|---|---|---|---|---|
| `e605018` | Failed | 797,777 | 5,408 | 5.15; 1.69 | 421 |
| `8adb4fd8` | Shed | 0 | 1,955 | 2.53; 0.45 | 393 |
| `e605018` | Failed | 366,652 | 4,684 | 3.43; 1.08 | 227 |
| `8adb4fd8` | Passed | 0 | 818 | 2.51; 0.43 | 117 |
| `e605018` | Failed | 40,682 | 3,217 | 2.94; 0.83 | 139 |
| `8adb4fd8` | Shed | 0 | 1,896 | 2.51; 0.43 | 169 |

The costs are for each GB that was not dead time. A byte now costs the same whether or not the site is behind, and the generator costs half. But 55,000 is no top rate yet, since only one fill of three passed.

With eight readouts nothing changed. `reference.yaml` at 135,000 events/s passed three fills of three for both `e605018` and the program near `ed613656`, at the same cost. The worst residences were 313, 412 and 678 ms for the old, and 330, 446 and 451 for the new.

## The shape of the traffic

These fills had no faults, and took 55,000 events/s on 32 cores while the host was quiet. Each row is one fill. The machine's very first fill cost a fifth more, and is left out. None of the variants was kept.

| Variant | Readouts; farm, in CPU-s/GB | Median and worst residence, ms |
|---|---|---|
| As it is: slices of 240 MiB, and a window of 16 MiB | 0.93; 0.93 | 258, 446 |
| Slices of 120 MiB | 1.14; 1.09 | 201, 511 |
| A window of 6 MiB, so that fewer readouts wait for a core | 0.98; 0.97 | 258, 451 |
| A window of 256 MiB, so that all are asked at once | 0.98; 0.97 | 242, 437 |
| All builders ask in the same order, so that one wake-up serves two | 1.00; 1.00 | 270, 506 |

Slices of twice the size were not run. By the second row they would save about a tenth, but they would take twice as long, and four of them do not fit the 4 GiB that a builder's offsets can address. At these rates a release finds a grant to ride on within one period of the marks, and the builders send a few hundred reports a second, so we changed neither.

## The other two symptoms

**The recovery that never finished** was [a stale gauge](bugs/a-replaced-dispatchers-level-stayed.md).

**The incomplete events** came in three of over 25 overloaded fills. In the one that we examined, a hot board's ring had overflowed, and no readout had been skipped. An overflow becomes dead time if the dispatcher is naming dead time just then. Otherwise the event is built without that board, which loses less. So they are a true record of a backlog of over 2 s, and not a fault of their own. The other two fills are not explained.

## Wrong guesses

- **The disk.** Slow writes came with every collapse, but so did slow judging, which uses no disk. Both were waits for a core.
- **BBR and TCP's timeouts.** The links already choose Cubic, and a collapsed fill had no timeout.
- **`SCHED_BATCH`.** It passed its first fill, where three others had failed, and then failed the next two.

## What is left

[A later page](riding-through-faults.md) explains these.

**Slices still shrink in some overloads.** In the second failure at 75,000 they fell to 228 events, and we do not know which rule cut them. Readouts far down the line also still take the duty for a moment, several times in an overloaded fill, and each then dials all 480.

On a full machine each thread gets about a twenty-fifth of a core. A job of 20 ms in any one readout, such as a collection or decoding new orders, then holds up every slice for half a second. When control's leader changes, all 480 readouts do both at once, which took up to 8 more cores for over a second.
