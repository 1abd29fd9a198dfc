# What the generator and the feeder library cost

## The problem

With 480 readouts the generators took 0.8 CPU-s/GB, against 0.16 with eight. The aim is 0.35, which is 87 ns for each fragment of 250 bytes. A profile put 78% of the cost, or 140 ns, in the work on each fragment. A generator drew each collision twice, once for its size and once for its bytes, divided three times for each event, and made several calls to copy each record.

## The roofline

A round of 4,096 events reads about 1,280 common collisions from memory, and writes its bytes past the cache. A plain copy of that shape takes 16 to 18 ns for a fragment of 200 bytes.

`BenchmarkRound` in `internal/emulator/beam` measures both. It takes the rounds of 480 generators in turn, each with its own memory, so the caches are cold. It leaves out waking and marking. The figures are from one core of a busy Xeon virtual machine, in turn, and repeats differ by up to a fifth.

## The generator

A round is now one batch. It draws collisions and times once, with no division for each event. One loop makes small records in a stage of 8 KiB, and meanwhile streams the previous stage to the ring.

| Design | ns a fragment | Kept |
|---|---|---|
| Before | 86, 94 | |
| The batch, with records made by portable Go | 57, 64 | For other processors |
| The same with the AVX2 loop, and the copy to the ring after it | 39, 43 | |
| The same with the copy inside the loop | 35, 43 | Yes, but the gain is within the noise |
| No prefetch | 40, 46 | No |
| Stages of 4 KiB; of 16 KiB | 50, 44; 40, 45 | No |
| Prefetching 24 records ahead, not 8 | 35, 40, 35, 38 | Yes |
| Prefetching only to the second cache | 39, 36 | No |
| Prefetching all common collisions in order at the round's start | 44, 76 | No |
| With busy trains of 24, as in `fan-in-calm.yaml`: before; final | 89, 89; 41, 40 | |

We expected the orderly prefetch to win, since it reads as the roofline does. It lost, perhaps because it overlaps with nothing.

Three quarters of what is left is the loop, which mostly waits for memory. Drawing collisions and times is 15%, or 6 ns. So a schedule that a machine's generators share could gain no more than that, and was not built. Nor was one process for all boards, or spreading the wake-ups: a slice waits for its last mark, so any spread is added to residence.

## The feeder library

`BenchmarkEvent` in `feeder` writes events as a user's program does.

| ns a fragment | 1 board of 216 bytes | 60 such boards | 1 board of 4,000 bytes |
|---|---|---|---|
| Before | 114, 121 | 82, 91 | 982, 1,083 |
| Packets are copied to the ring past the cache | 97, 122 | 84, 86 | 636, 795 |

So large fragments gain about 30%, and small ones nothing that can be told from the noise.

A trace of system calls showed that each mark woke its feeder twice. A Unix socket announces room to write whenever the peer reads, and Go's poller always listens for that. `rawio.Quiet` keeps the socket out of the poller. Its gain in processor time was not measured by itself.

## On a site

This is **one fill** of each program, with 30 one-board readouts at 30,000 events/s on two cores. The newer program also has other changes to scheduling, and shared the cores with tests as it started. Such a site marks every 20 ms, so waking counts for far more than with 480 readouts.

| | Generators, CPU-s/GB | Their switches a second | Residence, median and worst, ms |
|---|---|---|---|
| Before | 1.28 | 4,000 | 48, 206 |
| After | 0.80 | 2,000 | 44, 191 |

## What is left

**The aim of 0.35 has not been measured,** on the whole site or a quarter of it. Nor has `reference.yaml`, whose large records still go through the same copy. From the benchmark and 45 µs for each mark, we expect about 0.25 to 0.35 at 100,000 events/s.

Two more changes are in the commits `a4666513` and `af05b452`, which are in the history but not in the code. Neither is measured, and the new test of each fails.

- `a4666513` makes a waiting event's fragments in the packet, which saves one of the library's three copies. Its test can give two wrong IDs in a row, which is more than the library promises to survive.
- `af05b452` lets the C header send marks only as often as the readout asks. It has since been mended and taken in: it had posted its marks at the wrong place in the ring.
