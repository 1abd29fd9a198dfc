# Where the time goes on one machine

## The question

`fan-in-faults.yaml` puts 480 readouts, their generators, 30 builders and ten stores on one machine of 32 cores. How far is its top rate from what the machine could do, what takes the time, and what stands in the way of more? [Many machines](where-the-time-goes.md) have a page of their own.

Two kinds of virtual machine were used. The **Xeon** is an Emerald Rapids with AVX-512. The **EPYC** is a Zen 3 without it, and was a fresh machine for each series, so only fills of one series can be compared closely. Every fill had a new seed, and its stores on the disk.

## The latest table

This is `fan-in-faults.yaml` at 112,000 events/s on an EPYC whose host took nothing, with `be291574`. It is the second of three fills, whose worst residences were 984, 919 and 1,017 ms. Beside it is `97425caf` at 101,000 on another EPYC, from before the changes below. The later sections are of the round before.

| | `97425caf` | `be291574` | The limit, and how it was counted |
|---|---|---|---|
| Rate | 101,000, which failed; 91,000 passed one fill of two | 112,000, or **67% of the limit** | 167,000, by the memory's bandwidth. The cores would allow 211,000 |
| CPU-s/GB | 2.22 | 1.95 | 1.27, for only the passes that the workload demands |
| Of that: farm; readouts; generators; stores; control | 1.00; 0.65; 0.36; 0.14; 0.07 | 0.96; 0.48; 0.34; 0.10; 0.07 | |
| A typical slice, ms | 387 | 322 | About 200, counted as in the older table |

| Phase, in ms: typical; slowest 1%; worst | `97425caf` | `be291574` |
|---|---|---|
| From the slice's first collision until it is given out | 93; 401; 871 | 111; 391; 507 |
| From there until half of the readouts have sent | 73; 217; 296 | 68; 192; 245 |
| Until 90% have | 128; 337; 430 | 95; 263; 426 |
| Until the last has | 140; 361; 452 | 111; 285; 438 |
| Judging | 33; 126; 206 | 37; 100; 140 |
| Writing to two stores | 83; 264; 344 | 54; 175; 262 |
| All | 387; 921; 1,295 | 322; 715; 918 |
| **Cores:** computing; in the kernel, mostly sending and waking; idle | 15.6; 11.2; 4.3 | 16.1; 9.7; 5.3 |
| Of the idle ones, for lack of work | 0.1 | 0.9 |
| The disk wrote, MB/s | 829 | 668 |

**Why the last were last.** The long tail of a fetch is 16 ms, and its last readout is one that the builder comes to last. Of the 14 slowest slices, seven met the loss of a rack or the dispatcher's hang, and waited up to 510 ms to be given out. The other seven came in the beam's last two seconds, when a new leader's orders and the stop's reach all readouts.

### What each change gains

| Change | By itself |
|---|---|
| [Builders acknowledge a piece once](a-readouts-packets.md) | 12% of the readouts |
| [Cheaper drawing, and scans with vectors](the-cost-of-an-event.md) | 17% of the generators on the Xeon, and little on the EPYC; 3 to 6% of the readouts |
| [Large parcels are always packed](the-farms-share.md) | 28% of the disk's bytes |
| [All readouts are asked at once](asking-all-readouts-at-once.md) | 4% of the site with no faults, and 1 to 2% with them |
| A mark for 16,384 events, not 8,192 | 3 to 4% of the site, as below |

Marks come every 100 ms at least, so at 112,000 events/s the last change only takes them from 73 ms to that. The two took turns at that rate, on `6af37d1c`. Near the limit the saved processor time is again worth more than the longer wait.

| Events to a mark | Passed | Median residence, ms | Worst | CPU-s/GB |
|---|---|---|---|---|
| 8,192 | 1 of 3; the first lost 1.5 cores to the host | 770; 303; 303 | 1,688; 932; 1,201 | 1.97; 1.95; 1.94 |
| 16,384 | 3 of 3 | 352; 352; 336 | 871; 909; 883 | 1.86; 1.91; 1.86 |

An earlier try of that pair, at 113,000, met a host that took 5 to 19 cores. The fill that lost five had no dead time. Those that lost 6.5, 10 to 11 and 19 had 10%, 22 to 40% and 95%.

### What stands in the way now

- **The farm's 0.95 CPU-s/GB is half of the cost, and hardly fell on the EPYC.** Most of it is the kernel's copy from the socket, verifying and judging, all of which wait for memory.
- **The idle cores are no reserve.** [Filling them](asking-all-readouts-at-once.md#filling-the-idle-cores-gains-nothing) makes each byte dearer by as much.
- **A hung dispatcher costs 500 to 670 ms at this rate,** and the site has about a twentieth to spare for catching up. That sets the worst residence.
- **Two steps carry under twice the rate,** since [half of their cost does not depend on the bytes](the-farms-share.md), and at low levels a readout [costs more](the-cost-of-an-event.md#two-steps) than with whole events.

### The doubt about the round before

Its last fills could not rule out a regression against `52283076`. There was none. On a quiet Xeon, whose disk set a roofline of 234,000, `52283076` and `97425caf` both passed at 110,000 and at 130,000, with worst residences of 617 and 841 ms against 673 and 720. On an EPYC at 91,000 they passed one fill of three and one of two, and the newer cost about 6% less.

## Where we began

These fills of `52283076` ran on a quiet Xeon. The aim of 100,000 events/s, which [had been missed](riding-through-faults.md) on busy EPYCs, was already met there.

| Program | Events/s | Passed | Worst residence, ms |
|---|---|---|---|
| `e605018`, in turn with the next row | 70,000 | 0 of 3, and the first shed | 2,537; 1,214; 1,180 |
| `52283076` | 70,000 | 3 of 3 | 519; 593; 607 |
| `52283076` | 100,000 | 3 of 3, at 1.4 CPU-s/GB for the nodes and 0.33 for the generator | 678; 601; 643 |
| `52283076` | 120,000 | 1 of 1 | 789 |
| `52283076` | 140,000 | 1 of 1, with 27 cores busy | 910 |

On that machine `e605018` passed `reference.yaml` three times at 135,000 events/s, and once each at 170,000 and 200,000. Neither top rate was found.

On an EPYC whose host stole 137 to 953 core-seconds from each fill, nothing passed at 65,000. The worst residences of `52283076` were 2,108, 3,185 and 1,169 ms, and the second fill had 121,089 dead events. Those of `e605018` were 8,786, 7,340 and 8,415 ms.

## The table

This is `fan-in-faults.yaml` on an EPYC, with `42715453`. The phases and cores are what `bench/rate/timeline.py` printed for the first of three fills at 85,000 events/s. Their worst residences were 867, 852 and 1,063 ms, so the third failed. The host took one, two and two cores. The probe and the top rate are from two other EPYCs.

| | Measured | The limit, and how it was counted |
|---|---|---|
| Top rate | 95,000 events/s, or **56% of the limit** | 170,000. A probe read 118 GB/s of memory and wrote 92, and each byte crosses it 4.5 times. The cores would allow 216,000, and the disk 393,000 |
| Processor time | 2.1 CPU-s/GB | 1.24. The probe makes only the passes that the workload demands, with no wake-ups, and adds both stages and parking |
| A typical slice of 2,048 events | 290 ms | About 200, if marks and stores stay as they are: 60 for the mean wait for a mark, 69 for the probe's 0.56 CPU-s/GB of receiving on the builder's two threads, 13 for judging on two workers, and 51 for the stores, as measured |

| Phase, in ms | Typical | Slowest 1% | Worst |
|---|---|---|---|
| From the slice's first collision until it is given out | 105 | 494 | 666 |
| From there until half of the readouts have sent | 63 | 176 | 212 |
| Until 90% have | 95 | 275 | 353 |
| Until the last has been asked | 95 | 281 | 355 |
| Until the last has sent | 104 | 309 | 380 |
| Judging | 23 | 69 | 104 |
| Writing to two stores | 51 | 148 | 180 |
| All, until the builder has logged it | 290 | 732 | 1,012 |

| The 32 cores were | Share |
|---|---|
| Computing, in the programs | 38% |
| In the kernel: by the profile below, about half of that is sending and receiving, and a quarter is waking and switching | 29% |
| Stolen by the host | 3% |
| Idle, with fewer than 32 threads ready to run | 2% |
| Idle, **although more threads were ready than there are cores**; the median was 76 | 25% |

The disk wrote 705 MB/s, which is a third of what it can, and was busy for 54 to 88% of the time. In like fills, the kernel counted about 5% of the cores' time as idle with a thread waiting for the disk, which is part of the last two rows.

**Why the last were last.** Within a slice, no readout is to blame. Of the 480, 408 were last at some time, and none in more than 12 of 1,141 slices. The last is among those that the window asks last, so the long tail is only 9 ms of a fetch of 104.

The slowest 1% of the slices met a fault. In the first two fills, most had waited for 370 to 670 ms to be given out, while the hung dispatcher was being replaced. In the third, they ended in the seconds after control's leader was killed, and their writes took 230 to 490 ms. In all three, the disk then had 9,000 requests a second in place of 5,000 or 6,000. We suspect the readouts, which [each save the new leader's orders](riding-through-faults.md#the-causes), but did not show it. Two earlier traced fills, at 90,000 and 100,000 events/s, had their slowest 1% in those seconds too, with a backlog of over 1 s.

## What the cores computed

This is a profile of the whole EPYC, in cores, with no faults at 80,000 events/s, before the changes below. One event in 30 was only partly built.

| Work | Cores |
|---|---|
| Generators: writing the fragments | 2.9 |
| Generators: drawing the collisions, waking and marking | 1.8 |
| Readouts: sending, with the builders' half of TCP | 2.6 |
| Readouts: the rest of the grants | 0.8 |
| Readouts: taking marks; waking and sleeping; the journal; all else | 1.0; 1.0; 0.3; 1.0 |
| Builders: reading the sockets; verifying and keeping; granting | 1.6; 1.8; 0.7 |
| Builders: packing, parking, feeding stage two, the dispatcher and all else | 2.7 |
| Judging, in both stages | 2.4 |
| Stores; control | 1.6; 0.8 |

The machine switched threads 151,000 times a second. Readouts had 59,000 of those, and Go's monitor threads in all processes had 33,000. The kernel's code for waking and switching took 2.7 cores, which is 18 µs a switch.

## What each change gains

Each cell is one fill of 12 s with no faults on an EPYC, so a difference of 0.05 CPU-s/GB may be noise. The first and last fills of the first series were the same program, and cost 2.48 and 2.30.

| Change | At 80,000 events/s, by itself | At 100,000, each added to the last |
|---|---|---|
| None | Generators 0.43 to 0.46, readouts 0.74 to 0.79 CPU-s/GB. Median residence 233 to 270 ms | 0.45 and 0.72. Median 541 ms, and worst 1,091 |
| **Generators write in turn** | Generators 0.36. The median stayed at 242 ms | 0.42 and 0.72. 401 and 796 ms |
| **A mark for 8,192 events,** not 4,096 | 0.42 and 0.67. The median rose to 287 ms | 0.37 and 0.70. 385 and 687 ms |
| **Readouts and generators run as `SCHED_BATCH`** | Readouts 0.69, and 14,000 fewer switches a second | 0.34 and 0.64. 303 and 591 ms |

**In turn.** A generator's loop took 58 to 65 ns for a fragment in a fill, and under 40 in its benchmark. All 480 woke at the same moment, and by arithmetic 32 such loops ask for all the bandwidth that the memory has. For a tenth of the time over 580 threads were ready to run. With the starts spread, that figure was 79, and the loop took 42 ns. [We had expected](cost-of-the-generator.md) any spread to be added to residence, but the burst had been holding up the slices for as long. The order of the turns was the reverse of the readouts' in the last two cells on the right. In the one fill that compared them, that order had residences of 483 and 953 ms, so the other was kept.

**Marks.** [A mark for 16,384 events](a-readouts-wake-ups.md) was rejected for its residence, on a site far from its limit. Near the limit, the processor time that is saved shortens the queues by more than the marks lengthen them.

**`SCHED_BATCH`** stops a woken readout from interrupting the builder that is sending the grants. [It had done nothing](a-slow-disk.md#the-idle-fifth-is-not-kestrels) for all nodes of a site with eight readouts.

**The table of offsets** has a row for each event, so a one-board piece writes four bytes to each of 2,048 cache lines. Neighbouring readouts share those lines, and were verified at the same time on different cores. These figures are from a variant of `BenchmarkFill` with 2,048 events and two threads, on a busy Xeon, in ns a fragment with a copy that stands in for the socket.

| Variant | ns | Kept |
|---|---|---|
| Before | 95, 95 | |
| The row of the eighth next record is prefetched for writing | 84, 85, 84, 87, 83 | Yes |
| The sixteenth | 84, 81, 83 | No |
| The eighth, and readouts are asked sixteen apart | 78, 83, 76 | Yes |
| No table at all, as a bound | 71, 72, 71, 78, 71 | |

A table by columns, turned over at the end, could gain only the last 6 ns, and was not built. Prefetching the scattered fragments of a parked event took `Event.Fragment` from 0.20 cores to under 0.10. The like for a readout's scattered records in a second step was not measured by itself.

**All together,** `fan-in-faults.yaml` ran in turn with `00fa91a1` on one EPYC at 95,000 events/s.

| | Passed | Worst residence, ms | Nodes; generator, CPU-s/GB | Cores stolen |
|---|---|---|---|---|
| Before | 0 of 3 | 1,278; 1,267; 1,014 | 1.83 to 1.86; 0.40 to 0.44 | 1.2; 0.1; 0.3 |
| After | 3 of 3 | 714; 828; 756 | 1.78 to 1.82; 0.31 to 0.33 | 0.1; 0.6; 0.4 |

Later series on other EPYCs were worse, as their hosts were busier. They also had the other changes of that day, up to `7d26a792` and `f16926dc`.

| Events/s | Cores stolen | Result | Worst residence, ms |
|---|---|---|---|
| 90,000 | 0.1; 1.6; 4.6 | Passed; spilled; shed | 805; 1,613; 1,763 |
| 95,000 | 0.4 | Too slow, and everything cost 8% more | 1,044 |
| 100,000 | 1.1; 2.5 | Spilled; **188,280 dead events** | 1,670; 2,817 |
| 108,000 | 1.6 | Shed | 1,717 |
| 110,000, with no faults | 0.7 | Shed | 1,451 |
| 146,000, with no faults | 0.1 | Shed, with no dead time | 2,007 |
| 55,000; 77,000, between namespaces | 1.5; 4.5 | Too slow; shed | 1,481; 2,455 |

A third fill between namespaces, at 55,000 with three cores stolen, shed and took 1,785 ms. With no faults, the site passed one fill of 12 s at 100,000, so its top rate is between that and 110,000.

## The final code on a Xeon

These are all the fills at 100,000 events/s, in the order taken. This Xeon was slower than the first: both programs failed at 125,000, and its disk was 95 to 99% busy at 100,000.

| Program | Cores stolen | Worst residence, ms | Result |
|---|---|---|---|
| `e0003bb8` | 0.2 | 1,304 | Shed |
| `52283076` | 0.1 | 776 | Passed |
| `e0003bb8` | 1.3 | 1,553 | Shed |
| `52283076` | 0.0 | 841 | Passed |
| `e0003bb8` | 0.8 | 1,285 | Shed |
| `52283076` | 0.2 | 953 | Passed |
| `e0003bb8`, traced | 1.0 | 1,084 | Too slow |
| `52283076`, traced | Not noted | 963 | Passed |
| `e0003bb8` without the turns, the larger marks and `SCHED_BATCH`, traced | 0.0 | 764 | Passed |
| `e0003bb8` without stage two's streamed writes (`dffe18bf`), traced | 0.1 | 788 | Passed |
| The same, not traced | 0.4 | 740 | Passed |
| `e0003bb8` | 0.0 | 965 | Passed |
| `e0003bb8` | 0.0 | 719 | Passed |
| `e0003bb8` without the streamed writes | 1.6 | 1,035 | Too slow |

The first six looked like a plain regression, so two groups of changes were taken out. The last three fills speak against that: the final code passed when nothing was stolen, and a variant failed when much was. Every fill with 0.8 cores or more stolen failed, and only one with less did. So nothing was taken back. But `52283076` never met such stealing, and **a regression is not ruled out.** The final code uses about one core less, which does not help while the disk is the limit.

## What did nothing

These were settings of constants, in one fill each.

| Variant | Result |
|---|---|
| A builder's window of 4 or 64 MiB, not 16 | 2.30 and 2.29 CPU-s/GB, against 2.30 |
| Four threads for a builder, not two | 2.28 against 2.25, and no shorter residence |
| Readouts at a niceness of 1, not 5 | The same cost and residence |
| A spinning `SCHED_IDLE` process on each core, so that no core ever halts | The site's own time fell by a fifth, but as many threads waited, and the median residence rose from 385 to 418 ms. So the idle cores are not explained by the time that a halted core takes to wake |

## What stands in the way

- **A sixth of the cores cannot be used.** In the fills that fell behind at 100,000 events/s or more, 4 to 5.5 cores were idle while a median of over 160 threads could run. So the waiting is not in Kestrel's protocol, and the kernel does not move the threads to the idle cores. The count includes threads that the kernel has yet to take off its queues, so it is somewhat too high. Pinning, niceness and spinning did not help, and no setting of the kernel was changed.
- **Waking costs 2.7 cores, and the profile is otherwise flat.** A readout is woken for each mark and twice or more for slices. Slices cannot grow, because one of 240 MB already takes a builder 100 ms. Go's monitor thread makes a fifth of the switches, and cannot be switched off.
- **Shedding frees little.** With nearly half of the events built only in part, a readout still cost 0.71 CPU-s/GB, since it copies the scattered records of the second step. So a site that has lost a few cores recovers slowly.
- **The disk is shared,** and a new leader of control costs it most, as the table shows. That is the first thing to mend next.
- **Between namespaces the aim of 15% is missed.** A readout cost 1.2 to 1.8 CPU-s/GB, against 0.66 on loopback at a higher rate, and nothing passed in three fills on busy hosts. The site file puts the readouts on a host without a farm node, so none of the rules for a crowded machine apply, although all share the cores. How much is due to that, and how much to the small packets, was not measured.
- **The nodes' 1.5 CPU-s/GB** is met on the Xeon, with the faults, and missed on the EPYC, where they take 1.7 to 1.9. The generator's 0.35 is met on the Xeon, and the EPYC takes 0.31 to 0.38.
