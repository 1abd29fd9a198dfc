# What a piece costs a readout and a builder

## The problem

With 480 readouts a piece of 58 KB cost 86 µs at each end, against 5 and 12 µs for its bytes. With eight readouts the farm's own work was 1.6 times its floor.
The aim was to halve the first figure, or to come within a fifth of bare sockets. **Neither was reached.** The changes below take 4 to 9% off the farm and 3 to 7% off the readouts in two kinds of fill, and nothing that could be measured in two others.

The figures are from eight cores of a Zen 5 virtual machine whose load average was 35 to 600 from other work. It has no performance counters, so the profiles are timer samples.
Fills that ran in turn differed by more than most changes gain. A **pair** is therefore the two programs on the same cores at the same time, with the same seed, which repeats to about 2%.
Costs are user and system time while the beam ran, in µs for each event. Fixed costs weigh heavily at these rates, so compare only within a row.

| Fill | Shape |
|---|---|
| Small pieces | 24 readouts of one board, 6 builders, no menu. `buffer_bytes: 6MiB` cuts pieces to 58 KB. At 100,000 events/s a piece goes with every ten events |
| Short reference | `reference.yaml` for 8 s, with no faults, 4 builders and 3 stores |
| 60 readouts | The same with 60 readouts |

## The roofline of a piece

| For 58 KB | Readout | Builder |
|---|---|---|
| Crossings to or from memory | None: pages are lent | 2: the socket's copy reads, and the arena is written |
| Arithmetic | None | 230 fragments of 10 carry-less multiplications: about 4,600 cycles |
| Packets that it sends | The piece | The grant, and an acknowledgement |
| Wake-ups | 1 | Up to 1 |
| System calls: the least | 4: wait, read, `vmsplice`, `splice` | 3: write, wait, read |
| System calls: Kestrel | 8: also a second poll, an empty read, `TCP_INFO` and the frame | 7: also a second poll, an empty read, `TCP_INFO` and the frame |
| The bytes alone, in one thread that never sleeps | 8 µs | 13 µs, verified and kept |
| **Bare sockets with grants and wake-ups** | **38 to 39 µs** | **34 to 36 µs**, neither verified nor kept |
| Kestrel, the whole role over its pieces, in the same seconds | 105 to 118 µs | 93 to 97 µs |

Bare sockets here are a C program with 24 senders and 6 receivers, which sleep in `epoll` and make the least calls at about the fill's rate.
So the floor of 5 and 12 µs left out the larger part. A process that sleeps between pieces pays for an interrupt between cores, and then runs the network code from a cold cache.
Half of 86 µs is hardly more than bare sockets pay. Only fewer pieces can give that, which means larger slices or one grant for several slices. Neither was tried.

## Profile

Small pieces at 150,000 events/s, after the first change below, in per cent of each role.

| Readout: 102 µs | | Builder: 114 µs | |
|---|---|---|---|
| Sending | 32 | Writing grants, with the waking of the readout | 15 |
| Polling, and reading the grant | 18 | Verifying and keeping | 15 |
| `TCP_INFO` | 4 | Reading the frame, with the acknowledgement | 10 |
| The rest of a grant: index, release, waiting for the mark | 13 | Reading the records | 9 |
| Taking the feeder's marks | 8 | Polling and Go's scheduler | 11 |
| The runtime's monitor thread | 4 | `TCP_INFO` and the index | 5 |
| Calls, heartbeats, garbage collection and other chores | 21 | The slice's own costs, the dispatcher, garbage collection and chores | 35 |

A slice has 24 pieces here and 480 in production, so the builder's last row is smaller there. The walk over a readout's records takes 1%.
With 60 readouts at 15,000 events/s, only a quarter of a readout's time went to grants. The rest, about 25 ms a second, does not depend on the pieces. The monitor thread had 13%, and ran as often as the working thread.

In the short reference a farm node spent 17% on verifying, 7% on writing the arena and 13% in the kernel's copy.

## Options

| Option | By itself, three pairs, old to new | Kept |
|---|---|---|
| Write the arena inside the loop that verifies, and write the final offsets there | Short reference, farm: 84.7 to 79.2, 83.6 to 82.5, 82.4 to 81.9 | Yes |
| Verify a run of records in one call, and set the events' clocks after it | Small pieces, farm: 11.1 to 10.5, 11.1 to 10.3, 10.9 to 10.6 | Yes |
| Check the ring's size and write the feeder's status with raw system calls, which leave the monitor asleep | Small pieces, readouts: 12.2 to 11.8, 12.0 to 11.5, 11.9 to 11.7 | Yes |
| No allocation for `TCP_INFO` or the request; the index encoded and decoded without appending | Small pieces, readouts: 11.4 to 11.0, 11.4 to 11.2, 12.2 to 11.8. Farm: 10.0 to 9.7, 9.7 to 9.6, 9.8 to 9.7 | Yes |
| Copy pieces under 128 KiB to the socket, in one call and not three | Small pieces, readouts: 11.7 to 12.0, 12.1 to 12.2, 12.1 to 11.9 | No |

`BenchmarkFill` in `internal/farm/fetch` times the builder's part without a socket. These are medians in ns a fragment, with a copy that stands in for the socket. Single runs ranged over a factor of two.

| Boards in a record | 60 | 8 | 1 |
|---|---|---|---|
| Before | 48.7 | 50.0 | 77.0 |
| Copying four lines with each 320 bytes that are verified | 37.1 | 42.3 | 70.2 |
| Three lines | 38.5 | 45.2 | 77.2 |
| Four lines, leaving out four of the ten multiplications, to see what a cheaper checksum could gain | 34.3 | 37.0 | 67.5 |
| Without AVX-512: before, and with the copy in the loop | 57.5, 56.8 | 62.3, 56.6 | 94.8, 85.1 |
| Later, on a busier machine: before, with the copy in the loop, and with runs of records too | 56.4, 53.8, 54.4 | 51.8, 49.3, 39.8 | 66.0, 65.2, 50.2 |

The last row suggests that the copy cannot be hidden once memory is saturated. Dropping the prefetch while records are being copied gained 1 to 5 ns, which is within the noise; they are in the cache, so it is dropped.
In profiles of the short reference, verifying and keeping fell from 1.9 to 1.2 times the kernel's copy of the same bytes.

These were not built, because the profile gives each about 2% or less: reading frame and records in one call, sparing the empty read, and a cheaper reading of `/proc/stat`.
Judging a piece while it is in cache was not built either. An algorithm needs boards from several readouts, and runs in another process.

## All together

Each cell is old to new. A star marks a fill that failed its expectations while the machine was overloaded.

| Fill | Farm | Readouts |
|---|---|---|
| `reference.yaml` at 40,000/s, in turn | 78.0\* to 73.2, 83.4 to 76.8, 82.0 to 74.9 | 27.5\* to 26.7, 29.2 to 28.0, 29.2 to 27.3 |
| Small pieces, pairs | 10.9 to 10.0, 10.3 to 9.9, 10.5 to 9.9 | 12.6 to 12.0, 12.3 to 11.9, 12.1 to 11.7 |
| `building.yaml` at 60,000/s, in turn | 37.8 to 37.9, 39.9\* to 32.3\*, 41.5\* to 45.7\* | 25.3 to 25.8, 29.7\* to 23.8\*, 32.2\* to 33.5\* |
| 60 readouts at 20,000/s, in turn | 98.7 to 53.7\*, 77.0 to 76.9, 87.0 to 88.1 | 130 to 157\*, 97.6 to 97.2, 110 to 111 |

The fills of `building.yaml` and of 60 readouts show no gain. Three pairs with 60 readouts at 8,000/s overloaded the cores, and all six spilled, so they tell nothing. In `reference.yaml` the generator, which did not change, was also 4 to 5% cheaper in the new fills, so some of that row is the machine's drift.

## Wrong guesses

- [Verifying was thought to be bound by its multiplications](top-rate.md). Leaving out two fifths of them gained only about a tenth.
- The first loop that copied set each event's clock as it went. That is a locked instruction, which waits for all the non-temporal stores before it, and it took nearly a third of the calling function's samples.
- Lending a small piece takes three system calls, and was expected to lose to a plain write. They cost the same.
