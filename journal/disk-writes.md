# How a store writes

## The problem

At 125,000 events/s on one machine, 16 builders park 0.5 GB/s, so 1 GB/s goes to one disk in about 3,000 syncs a second.
Stage two reads half of it back and then deletes it. Each sync stands between a collision and its release, so the slow
syncs matter more than the mean.

## Options

A probe played 32 writers, each syncing every 10 ms and starting a new file every second. Files were deleted a second after
they were closed, and with "reads" every other one was read first. Runs lasted 3 to 6 s on a 32-core virtual machine that
other jobs were using too, so single runs are noisy. Its ext4 is mounted with `discard` and **has no journal**, so stalls
behind a journal commit could not be measured.

| At 1 GB/s, no reads (one run each) | Write and sync, ms: median / 99% / worst | Worst unlink, ms | Cores |
|---|---|---|---|
| Buffered | 2.3 / 8.5 / 26 | 24 | 1.72 |
| Buffered, `fallocate` | 2.4 / 7.5 / 12 | 10 | 1.23 |
| `O_DIRECT` | 3.5 / 12.1 / 19 | 15 | 0.85 |
| `O_DIRECT`, `fallocate` | 3.5 / 11.8 / 22 | 8 | 0.84 |
| `O_DIRECT`, nothing deleted | 4.2 / 7.6 / 20 | | 0.88 |
| `O_DIRECT`, files reused by renaming | 3.9 / 7.3 / 13 | | 0.86 |

| At 1 GB/s, with reads (three runs each) | 99%, ms | Worst, ms | Cores |
|---|---|---|---|
| **Buffered** | 19, 10, 8 | 139, 19, 16 | 1.87, 1.24, 1.19 |
| `O_DIRECT` | 19, 43, 36 | 55, 146, 162 | 0.82, 0.74, 0.73 |
| `O_DIRECT`, `fallocate` | 37, 36, 41 | 155, 190, 158 | 0.83, 0.78, 0.67 |

| Offered 3 GB/s, with reads | Written, MB/s | Read, MB/s | Cores |
|---|---|---|---|
| **Buffered** (two runs) | 2,983 and 1,907 | 869 and 494 | 1.92 and 1.18 |
| `O_DIRECT` (two runs) | 1,073 and 1,251 | 302 and 301 | 0.41 and 0.47 |
| `O_DIRECT` from huge pages (one run) | 2,049 | 363 | 0.49 |

## What won

Buffered writes with `fdatasync`, and no preallocation. In the real store, six processes taking 1 GB/s use 2.17 cores against
1.63 with `O_DIRECT`. That half core buys twice the headroom, and stage two reads from memory without delaying a sync.
The scrub uses `O_DIRECT`, since it must check the disk and not the cache. So, [later](stores-processor-time.md), does the copy that stage two does not read.

The first guess was wrong. The store was built on `O_DIRECT`, from the first table and one run of the second. Repeats and
the saturation test showed that it had been running within a quarter of its ceiling. Huge pages lift that ceiling, which
suggests that scattered 4 KiB pages were the limit. Direct I/O from huge pages is the thing to try where a store's CPU is
scarce, but it depends on how the host is set up.

Preallocation made no difference to direct writes. Its one buffered run was a little better, by less than repeats of one method
differ, and it needs a guess at each segment's size.
Reusing files saved about 5 ms at the 99th percentile, too little to pay for old
records in new files. Unlinks run one at a time, away from the writes.

## Failures

A failed `fsync` may leave pages that can be read and will never be stored. So a file is not touched again after an error,
and one salvage routine, which copies intact parcels to a new file, serves disk errors and crashes alike. The crash test fails
each disk operation in turn and cuts the power before every later one. It caught all five bugs planted to try it: either
directory sync left out, the sync before the rename left out, no sync before the acknowledgement, and a failed sync tried again.
