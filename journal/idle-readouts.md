# What an idle readout costs

## The problem

On one 32-core machine, the 480 readouts of `bench/rate/fan-in.yaml` took over 11 cores at 6,000 events/s, and their generators 4.6 more. At that rate a readout sends 1.5 MB a second, which needs about 0.2 ms of processor time. It used 24 ms.

`bench/rate/wakeups.py` counted 440 wake-ups a second in each readout, at 55 µs each. The profile was flat: apart from the kernel's switching and waking, no function had 3%. With a thousand processes on 32 cores, every wake-up starts with cold caches. So the cost follows the number of times that a process runs, and tuning any one function gains little.

| What woke a readout of 480 | Times a second, before | Now |
|---|---|---|
| The generator's marks (the feeder library's) | 50 (250) | 10 |
| The follower's step and the feed's tick | 20 | None of their own |
| The standby dispatcher's step, and its call to its own readout | 20 | 0.25 for most readouts |
| The spiller's check, with a `statfs` | 20 | About 1.6 |
| The status to the feeder | 10 | 1 |
| Syncs of the journal | 10 | 2 |
| The meter of processor load; its readings of `/proc/stat` | 7.7; 2 | 0.5 while no event is late |
| Heartbeats; the metrics file | 2.2; 2 | 0.7; 0.65 |
| The dispatcher's calls | 5 | 5 |
| Grants at 6,000 events/s | About 10 | About 10 |

Each Go timer also wakes the runtime's monitor thread, and so does each ordinary system call. That is why the kernel counted more wake-ups than the table adds up to.

## The floor

A slice needs one mark and one grant, and a takeover within 1 s needs five calls a second. That is 25 wake-ups. At 55 µs each, plus the bytes, the floor is 1.6 ms a second, or 0.8 cores for 480 readouts.

## The design

**Marks follow slices.** The readout tells its feeders how often it needs a mark, and all feeders mark at the same beam times. The wait for the mark then replaces the slice's gathering, and the median residence fell. If the marks were as rare but out of step, each slice would wait most of a further period for its last readout.

**Periodic work rides on marks.** It runs when a mark has woken the process. A kernel timer, which each round sets back, fires only if the marks stop.

**Everything else sleeps for as long as nothing can be due.** The spiller sleeps until its oldest event could be old enough. A readout that is 400th in the line of succession waits 24 s before it takes over, so it need not look 20 times a second.

## The result

These are whole scenarios on an otherwise idle 32-core virtual machine, with all folders on its disk. The old program is `e3294bcc`. The two ran in turn, three times, on new seeds.

| `fan-in.yaml` at 6,000 events/s | Before | After |
|---|---|---|
| Readouts, cores | 12.21, 11.76, 11.27 | 3.23, 3.14, 2.95 |
| Generators, cores | 4.74, 4.65, 4.59 | 1.45, 1.41, 1.34 |
| Control, cores | 0.98, 0.99, 1.00 | 0.67, 0.66, 0.57 |
| Farm, with the dispatcher, cores | 1.49, 1.41, 1.36 | 1.14, 1.07, 0.84 |
| Wake-ups a second: a readout; a generator | 440; 115 | 107; 21 |
| Median residence, ms | 242, 201, 193 | 168, 168, 168 |
| Worst residence, ms | 1,559 (a failure), 748, 549 | 433, 426, 529 |

**The aim of 2.5 cores for the readouts is missed by a quarter.**

At 60,000 events/s the new program passed one run of three, with a worst residence of 653 ms, 6.3 cores for the readouts and 7.5 for the generators. The other two reached 3,995 ms with 126,714 events dead, and 2,168 ms. In those two rounds the machine's processors waited 42 s and 17 s for their host, against 1 s in the round that passed.

With 8 readouts at 70,000 events/s and no faults, nothing got slower. The readouts took 1.46 to 1.59 cores against 1.61 to 1.66, and the generators 1.52 to 1.84 against 1.67 to 1.73. The median residence was 44 to 46 ms against 44.

## What each change gains

These fills had 160 readouts at 2,000 events/s on eight cores of a crowded machine, with all folders in memory. Each row adds one change to the row above, and is **one run** of 5 s, so steps under 1 ms are within the noise. At this size marks come every 36 ms and heartbeats every 0.5 s, so those two changes gain less than with 480 readouts.

| Change | A readout, ms a second | Its wake-ups | A generator, ms a second |
|---|---|---|---|
| None | 19.6 | 375 | 7.4 |
| Marks follow slices | 18.1 | 318 | 4.6 |
| No early sync and fewer statuses for rings (a sync in memory is nearly free) | 18.0 | 326 | 4.2 |
| Periodic work rides on marks | 16.5 | 326 | 4.2 |
| Standby dispatchers look seldom | 15.8 | 265 | 4.3 |
| The spiller sleeps | 13.9 | 202 | 4.4 |
| The load meter rests | 11.6 | 177 | 3.9 |
| Fewer heartbeats | 11.7 | 165 | 4.2 |

The third change saved no wake-up until the spiller's timer went too, since they had shared one. Reusing two files for the metrics matters only on a disk, and was not measured by itself.

## What it costs

- On a large site, a feeder that crashed lost up to 100 ms of events that it had written but not marked, where it had lost 4 ms. That was [fixed later](bugs/a-crashed-feeder-lost-its-unmarked-events.md).
- A large site's readouts report to control every 1.5 s, so their own alarms, and a spare's admission, come up to a second later.
- A readout of a large site that is short of processor time says so only once an event is 0.4 s old, or at its next reading.

## What went wrong

- At first the generators of small sites marked in step too. In single runs at 124,000 events/s, eight of them took 5.0 to 5.3 cores, against 3.6 to 4.0 at `f2fe9f4`. We guessed that they competed for memory, and gave small sites their own phases back. That rate was not measured again.
- A fill waited 600 ms for the nodes' last metrics. With the longer period it would have missed the last second's residence. The wait now follows the period.
- Syncing the journal for each status was meant for feeders on TCP. It had been applied to rings too.

## What is left

A readout still wakes 107 times a second, against a floor of 25. We believe that most of the rest come from the journal's two syncs, the heartbeat and the metrics file, each of which wakes the monitor thread several times, but they were not counted apart. Fewer syncs would make a restarted readout forget more, and were not tried.
At 60,000 events/s a one-board generator spends about 220 ns on each fragment, which is as much as the readouts cost. The C header still marks every 4 ms. `kestrel plan` still has the old fixed cost of a readout.
