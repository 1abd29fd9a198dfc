# What a full machine waits for, and asking all readouts at once

## The problem

With 480 readouts on one machine, the site fell behind while four to six of 32 cores were idle. Nobody had traced what it waited for.

## What it waits for

[`waits.py`](../bench/rate/waits.py) traces the kernel's scheduler. This is half a second of `fan-in-faults.yaml` at 101,000 events/s, with `97425caf` on an EPYC under Linux 6.18.

| Role | Cores | Threads that were ready to run | Their wait for a core in µs: typical; slowest 1% | Sleeps a second |
|---|---|---|---|---|
| Readouts | 7.3 | 35 | 133; 8,140 | 49,700 |
| Builders | 8.3 | 9 | 61; 6,262 | 18,800 |
| Generators | 3.8 | 9 | 321; 10,217 | 6,000 |
| Judging | 3.2 | 7 | 85; 6,051 | 14,400 |
| Stores and control | 2.4 | 3 | 55; 3,300 | 15,600 |

Of the cores, 6.1 were idle, and **for all of that time threads were ready to run**. So the site does not wait for a message, a lock or the disk. Its threads queue on some cores while others are idle. We think that the kernel puts a woken readout on the core of the builder that woke it, and stops looking for idle cores when most are busy. We changed no setting of the kernel to prove that. On a Xeon under Linux 7.3, a swamped site left only 0.8 cores idle in one fill, and four in another.

## Filling the idle cores gains nothing

Each row is one fill on one EPYC with no faults and the ladder switched off, at 117,000 events/s, which is more than the site could take. The figures are of 4 s. The unchanged program ran three times, and shows how noisy they are.

| Variant | Thousand events/s | Idle cores | CPU-s/GB |
|---|---|---|---|
| Unchanged | 115, 102, 98 | 4.5, 3.2, 2.7 | 1.94, 2.30, 2.45 |
| Readouts and generators at a niceness of 0; of 15 | 99; 91 | 4.0; 4.0 | 2.29; 2.50 |
| At 0, and not `SCHED_BATCH` | 99 | 4.0 | 2.32 |
| The same, with the farm at 10 and `SCHED_BATCH` | 98 | 3.8 | 2.34 |
| Each readout on one core, interrupting others at once | 97 | 3.8 | 2.40 |
| Each readout and generator on one core | 106 | 3.5 | 2.21 |
| Each generator on one core, with generators and judging niced | 100 | 3.1 | 2.37 |
| Readouts and generators on 14 cores, and the rest on 18 | 102 | 3.4 | 2.29 |
| Readouts on nine cores; the same, with the farm kept off them | 99; 106 | 4.2; 4.1 | 2.28; 2.14 |
| Twice the work in flight | 84 | 2.0 | 2.93 |
| The same, with four threads for a builder | 92 | 2.1 | 2.67 |
| The same, with builders on eight cores each and readouts on one | 101 | 1.7 | 2.47 |
| Twice the work in flight, with a builder's window of 4 MiB | 96 | 2.7 | 2.49 |

More work in flight does fill the cores, but each byte then costs as much more or worse. The machine's cores are not independent: a loop that touches no memory took 0.98 s alone, 1.38 s as one of 16 and 1.61 s as one of 32, and all cores share the memory's bandwidth. So we had been wrong to count the idle cores as a sixth more to be had. **Only less work for each byte raises the rate.** These variants were settings applied from outside, and none was kept.

## Asking all readouts at once

A builder's window protects its switch port. On loopback there is no port, but the window was still 16 MiB, which is 64 pieces. Each piece that landed let one more grant out, and each slice began at another readout. So a readout was woken for almost every grant, although the four slices between two marks are given out together.

The developer of the readouts first saw that it pays to send all grants at once, in the same order. These fills took 92,000 events/s with no faults, on one EPYC in minutes when its host took nothing.

| Variant | CPU-s/GB: all; farm; readouts | Median residence, ms |
|---|---|---|
| Before | 2.00; 0.98; 0.52 | 258 |
| The same order for all attempts | 2.01; 0.98; 0.51 | 270 |
| A window that holds the slice | 1.95, 1.97; 0.94, 0.95; 0.52, 0.53 | 242, 242 |
| **Both** | 1.91, 1.91; 0.92, 0.92; 0.51, 0.51 | 250, 250 |

With the faults, at 103,000 events/s, the two took turns. The first fill without the change lost 1.2 cores to the host.

| | Passed | Worst residence, ms | A typical fetch, ms | CPU-s/GB |
|---|---|---|---|---|
| Before | 1 of 3 | 1,698; 1,136; 822 | 171; 115; 101 | 2.11; 2.09; 2.06 |
| After | 3 of 3 | 804; 842; 936 | 106; 85; 91 | 2.07; 2.02; 2.06 |

The rule holds for more than 80 readouts that are all on the builder's own machine. It changes nothing on a network.

**What it costs.** Most pieces now wait in their sockets for the builder, and that wait must not be blamed on their readouts. So each piece that is read takes up to 1 ms off the waits for the others, and a hung readout is noticed up to one fetch later. A slice that is called off has already been asked for whole, so its bytes are read and dropped. The sockets hold up to a quarter of a second of beam. Those are lent pages and take no memory, but they count towards the kernel's `tcp_mem`.

**The first rule hid slow readouts from one another.** It restarted every wait at each answer. The tester of the speed changes narrowed 12 ports of 96, and 697 to 4,387 events went unexamined, against 0 and 319 before. With six narrow ports, residence passed 2 s in four fills of eight. Since each answer excuses only 1 ms, four such fills left 0 to 383 unexamined, with a worst residence of 755 ms. `TestSlowReadoutsDoNotHideOneAnother` shows the bug.

## What was thought to be control's change of leader

The slowest slices had often come two seconds after control's leader was killed. A profile by the second showed that the run's stop falls in the same seconds, and costs more. At 40,000 events/s on a Xeon, the new leader cost the readouts 0.6 s of processor time, and the stop's orders 1.5 s. Of that, 0.36 s went to encoding their state, and 0.2 s of it to scanning the orders' text once more. Splicing the text in by hand removed that scan, but its effect on residence was too small to measure, and it hid the file's layout from the test of formats. It was taken back (`ab2ffaab`).
