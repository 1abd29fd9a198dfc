# The stores' processor time

## The problem

At the release's top rate on 32 cores, the stores took 0.11 CPU-s for each GB of beam, against a floor of 0.02.
Two changes took about a quarter off their cost. They are still far above the floor, and no fill has yet shown a higher top rate.

All figures below are from 8 cores of a 32-core virtual machine whose load average was 30 to 240. Its ext4 has no journal.
Costs are user plus system time, and leave out the kernel's own threads. They are inflated by the load, so only their ratios carry over.

## Roofline

One event in 30 is parked twice, so each event of the beam puts 8 KB on the stores. Stage two reads half of that back.

| For each GB written | Copies by the processor | CPU-s | From |
|---|---|---|---|
| Receive and verify | 1 | 0.18 | An earlier probe of a builder's same passes |
| Write and sync directly | 0 | 0.15 | The probe below |
| Send half to stage two | 0 if lent, and 1 today | 0.06 | An earlier probe of a readout's sending |
| **Floor** | | **0.39** | About 1 cycle a byte at 2.6 GHz, or 3 µs an event |
| With one copy in new pages of the cache | 0.5 more | 0.66 | The probe's best run |
| With both, as released | 1 more | 0.93 | |

Each open copy also syncs up to 50 times a second, whatever the rate. A prototype made 23,000 reads and writes and 42,000 context switches for each GB.
So a fill at a tenth of the top rate costs much more for each GB (4.3 CPU-s) than one at the top (1.7).
The disk took about 1.1 GB/s from eight writers, which would be 140,000 events/s unpacked.

The probe wrote files of 40 MiB from one thread, synced each 1.5 MB and deleted them. It ran three times.

| Writes | CPU-s/GB on ext4 | On tmpfs |
|---|---|---|
| Buffered, 256 KiB each, new files | 0.69, 1.17, 2.65 | 0.74, 0.81, 1.02 |
| The same, ending on multiples of 256 KiB | 0.47, 0.70, 0.80 | |
| The same, with `fallocate` | 0.53, 0.55, 0.63 | |
| Buffered, over an old file | 0.29, 0.30, 0.36 | 0.12, 0.14, 0.32 |
| Direct, from a huge page | 0.15, 0.16, 0.17 | |

## Profile

The *small fill* has the reference's events, two builders and two stores, at 20,000 events/s for 12 s. Each open copy then gets the 40 MB/s
that it gets in the reference at 120,000 events/s. Two programs run side by side on the same cores, so that they share the noise.

| Samples in the stores, by `perf`, in one pair | Before | After |
|---|---|---|
| Writing | 1,573 | 997 |
| Syncing | 955 | 612 |
| Deleting | 403 | 229 |
| Creating and sealing | 175 | 240 |
| Go's monitor thread | 679 | 328 |
| Go's scheduler | 625 | 517 |
| Receiving and verifying | 865 | 860 |
| Serving reads | 826 | 766 |
| The rest: acknowledgements, the ledger, chores | 1,250 | 1,193 |
| All | 7,351 | 5,742 |

## Options

| Design | Stores' µs an event in the small fill, without → with | Kept |
|---|---|---|
| **The copy that stage two does not read is written directly** | 29.4 → 25.6, 28.9 → 25.2, 29.7 → 25.3. On tmpfs, 26.6 → 26.5 | Yes |
| **500 µs of timer slack**, on top of that | 24.6 → 21.0, 25.2 → 22.9, 24.2 → 21.5. On tmpfs, with both, 27.2 → 24.3 | Yes |
| Telling Go's scheduler that a sync will block (`entersyscallblock`) | 25.5 → 26.1, 25.3 → 25.3, 26.3 → 25.7. With the slack, 20.6 → 20.6 | No gain |
| Ending buffered writes on multiples of 256 KiB | 25.2 → 24.3 in one pair, in which the farm fell by half as much | Within the noise |
| Reusing files | The probe only | No |
| `sendfile` for stage two's reads | Not built | No |

**The standby copy.** Direct writes [lost before](disk-writes.md) because stage two's reads then took the disk too. But it reads only one copy.
The low byte of a buffer segment's name now picks out the first store that the builder asked. That store writes directly from one huge page, and the ledger lists its copy last.
No message or format changes. A flag on each leg was the first idea, but the reader could not have known which legs won a hedged opening.
With the name, any pair has a cached copy, unless the two indexes differ by a multiple of 256.
In a prototype's fill each store read under 40 KB from its disk while it wrote 700 MB.

The disk's ceiling did not fall. `BenchmarkWriter` went from 410, 443 and 525 MB/s to 534, 584 and 661. Four at once went from 987, 1,090 and 1,091 to 1,016, 1,066 and 1,218.

**Timer slack.** Each file operation wakes Go's monitor thread, which then sleeps for 20 µs at a time while the process is busy. Slack lengthens those sleeps.
The thread starts before `main`, and `AllThreadsSyscall` does not work with cgo, so the supervisor passes the slack on. A store that is started by hand goes without.
The risk was that the monitor would be slow to replace a thread that is stuck in a sync. With 24 builders on two stores of one thread each, the median residence did not rise (38 and 40 ms
without, 38 and 38 with), and 99% were within 68 and 72 ms without, and 88 and 68 with. With two threads, one pair gave 76 without and 104 with.
One fill gave 1 ms of slack to every role. Control cost 22% less, but 99% were within 737 ms against 242, so only stores have it.

**Reusing files** halves the cost of the cached copy, and is the largest gain left, above all on tmpfs. Old records would not pass as new, since each is stamped with its segment's name.
But salvage tells a torn end from damage by its zeros. Without them it needs a stored mark of what was synced. A mark written with the data reports damage after an ordinary power cut,
and one written afterwards misses damage in the last acknowledged bytes. A reader that still has the deleted file open would also see it change.

**`sendfile`** could save only a part of the 13% that serving reads takes. The reply would have to go out before the store knows whether the disk can be read.

Both were [tried later](parking-and-waking.md).

## Result

`reference.yaml` at 30,000 events/s with the stores on the disk, old and new alternately, on three new seeds. All six fills passed.

| µs an event | Before | After |
|---|---|---|
| **Stores** | 34.5, 34.9, 34.9 | 24.8, 25.6, 28.6 |
| Farm | 87.1, 89.8, 87.4 | 86.5, 86.8, 93.1 |
| Readouts | 31.5, 32.7, 32.2 | 31.2, 31.0, 33.8 |
| Control | 18.7, 18.7, 18.9 | 18.2, 18.5, 20.0 |
| Generator | 14.0, 14.5, 14.2 | 14.0, 14.0, 14.9 |
| Residence of 99%, in ms | 84, 201, 96 | 80, 129, 104 |

## Wrong guesses

- The first profile gave the monitor thread 22%. `perf` attached to a process makes each of its context switches dearer. Sampling the cores instead gave 9%.
- The monitor was thought to poll during syncs, and it polls while the process works. That is why announcing the syncs gained nothing.
- A new test expected that no power cut is taken for damage. One was, in either kind of copy, if it tore the index that sealing wrote over a parcel which was cut short.
  The store reported a loss, though no parcel was lost. Sealing now truncates such a parcel and syncs before it writes the index, so a torn index has the zeros that salvage looks for.
  That costs one or two syncs, and only if part of the parcel had reached the file. The rarer false alarm in [simulation.md](simulation.md), near a sector's end, remains.
