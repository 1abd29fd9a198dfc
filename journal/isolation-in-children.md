# Algorithms run in child processes

## Problem

Go cannot stop a goroutine, and `recover` does not catch an exit, a stack overflow or a fault in unsafe code. One such event in a builder's own process would kill it, be given to the next builder, and kill that too. CMS has reported both halves: 1,553 filter crashes in nine minutes, and one event that ran for 44 hours. Stage one costs about 25 µs, so whatever guards it must cost a microsecond or so for each event.

## Options

Figures are from a 32-core AMD EPYC virtual machine that was busy with other work (load average 30 to 50), so differences under about 20% mean nothing.

| Option | Cost | Outcome |
|---|---|---|
| In the node's process, with `recover` | 59 ns for the whole toy menu (`BenchmarkStageOne`) | Kept for panics. No answer to an exit or a hang. |
| A child for each event | 21 ms of CPU to start this binary | Kept only to try a suspect alone. |
| Standing children, a message for each event | 15 µs on one core, 75 to 108 µs across cores (`BenchmarkBatch/1`) | More than stage one itself. |
| Standing children, a message for each batch, all else in shared memory | 0.2 µs an event on one core and 0.6 µs across cores for 300 events; 0.6 and 2.9 to 3.8 µs for 30 | Chosen. |

Children read the builder's receive buffers in place. Each claims the next event by writing its own number into that event's word, in one atomic step. That spreads a train of 100 ms events over all children with no scheduler, and after a death the word names the event. Finished results outlive the child.

CMS also restarts crashed filter processes, but sends their input to an error stream, and ATLAS force-accepts the events outstanding on a node that times out. Neither may happen here, since an innocent event must get the decision that replay would give it. So a death only makes one event a suspect, and `debug` needs the same result alone in a fresh child on two nodes.

## What cost more than expected

- **The CPU clock.** Reading it after each event is a system call, and took the pool from 0.2 to 0.8 µs an event. Laps under 100 µs are now timed by the wall clock, and only longer ones are checked.
- **An ordinary blocking read in the child.** With batches 2 ms apart, a child used 99, 137 and 151 µs of CPU for each in three runs, against 35, 45 and 57 µs with raw system calls. We put that down to the Go runtime's monitor thread, which an ordinary call wakes. With batches back to back the two were level, and that first comparison nearly had the raw calls removed.
- **Waking another core.** In a profile of one-event batches, 59% of the time was in the kernel's task switch and wake-up. So a batch gets one child for each 2 ms of expected work, and all idle ones only if it is still unfinished after 5 ms.

## The limit

A hang is 2 s of CPU on one event. Wall time would convict every event on a node that was stopped. An algorithm that sleeps uses no CPU, so the watchdog also counts its own looks that find every thread asleep by choice. Work added by a scenario's `cost` shows progress and is not counted, which lets replay reach the same decision without the scenario.

## Stage two's priority

Stage two must yield to the beam, but nothing else frees the buffer. We pinned a spinning process at each priority to one core with an ordinary process, which first spun for 4 s and then slept 300 µs at a time, 2,000 times.

| Priority | Its share of the core | The ordinary process's lateness on waking, p99 |
|---|---|---|
| `SCHED_IDLE` | 0.30% | 312 µs |
| nice 19 | 1.5% | 107 µs |
| nice 15 | 3.4% | 88 µs |
| nice 10 | 9.7% | 86 µs |
| nice 0 | 50% | 4,238 µs |

We expected `SCHED_IDLE` to disturb the beam least, and it did no better than nice. At 0.3%, convicting one hung event on a saturated core would take 11 minutes a try. Nice 15 makes that one minute, and costs stage one 3%. The test does not cover how the kernel chooses among several cores, where it treats a core that runs only `SCHED_IDLE` work as free.
