# Readers at ten times production's rate, and at production's block

The aim was an audit and a joined export at 30,000 saved events a second on 32 cores, in memory that does not follow a block's 30 million IDs.
The memory is met. The rate is not shown: by arithmetic a joined ROOT export is near it, and the audit and Parquet are a fifth short.

## The roofline

An event has 120 KB, and its row 29 KB. The parts come from profiles on a busy 32-core Zen 5, and the copies are taken at 10 GB/s.

| For each saved event | µs |
|---|---|
| One copy from a store: AES-GCM at both ends (45 each), four copies in memory (48), the record's CRC (22) | 160 |
| Both stages | 100 |
| **Audit**: two copies, the event made twice, and 1.1 events judged | **460**, or 70,000 a second on 32 cores |
| **Export**: one copy, the algorithms, and the row's way to its file | **300**, or 107,000 a second |

A joined file has one more limit, since Linux lets one thread at a time write to a file. 30,000 rows a second are 870 MB/s, or 33 µs for each.

## Results

Two virtual machines of 8 cores each held six stores in memory, and a run of 23,978 saved events in 32 blocks. The programs took turns, three times on each machine.
These are the medians of the six. Processor time is the whole machine's, with the stores'.

| | Before: s; µs an event | After | Events a second on 8 cores |
|---|---|---|---|
| `audit` | 5.7; 1,364 | 4.0; 1,043 | 6,000 |
| One ROOT file | 8.5; 1,847 | 3.1; 680 | 7,700 |
| One Parquet file | 9.2; 2,141 | 4.1; 998 | 5,800 |
| A ROOT file for each block | 9.8; 2,103 | 3.8; 867 | 6,200 |
| The same for 4 blocks | 2.1 | 0.96 | |
| Raw files, which only read and write, from the old stores and the new | 2.5; 626 | 1.6; 384 | 15,000 |

The third release ran algorithms in the export's own process, and took 3.8 s and 1.02 s for the two rows of ROOT files. So isolating them now costs nothing.

The 32-core machine was shared, and gave 32 spinning threads 13 cores. On 47,816 events it took 5.9 s before and 6.5 after for the audit, 14.8 and 5.2 for ROOT, and 13.1 and 7.5 for Parquet, one run each.
Four times the 8-core rates would be 24,000, 31,000 and 23,000. What stops the audit is the processor: over half of its profile is the TLS and the socket copies of two reads, and Go's AES-GCM ran at 2.7 GB/s.
`--shards` spreads it over machines. ROOT's one writer takes 30 µs a row, which is at the limit above.

## What each change gains

| Change | Gain |
|---|---|
| Events go to the judging children in batches, answers are plain bytes, each block's reader makes the columns, and baskets are written whole | ROOT: 1,847 to 727 µs, with the stores' change below. The gobs had cost the children more than the algorithms. The writer went from 245 µs a row on four busy cores to 30 on all |
| 32 files for questions and answers, not one | Little on 8 cores (727 to 680). With 32 children, 9.0 to 5.2 s, and 26 to 13 s in the kernel: a third of the time had gone on that file's lock |
| Stores cork a TLS answer, so that it leaves in full packets | The stores' time fell from 14.8 to 12.5 s in an audit and from 9.0 to 6.0 in an export, one run each. The row of raw files has this, and other work on the stores |
| The audit verifies an event once, and only hashes its other copy | With the stores' change, 1,364 to 1,193 µs |
| The audit reads the copies while it judges | 5.1 to 4.0 s on 8 cores. Nothing on the shared machine, which had no idle core to give |

Parquet's row groups are now encoded side by side; that was not measured alone. Zstandard's fastest level, or no compression, changed Parquet's time by less than the noise (2.4 and 3.1 s; 2.5 and 3.2; 2.7 and 2.9), and no compression made the file a fifth larger.
I had guessed that compression was most of it.

groot takes one value at a time and has no call that accepts a finished basket, so the export writes the baskets and sets the tree's counts by reflection. That replaces the reflection which [long lists](true-exports.md#long-lists-in-root) needed.
All 135 columns of 4,411 events read the same as groot's own in uproot, and the Parquet tables are equal in pyarrow. ROOT itself reads the same sums from both, and reads an empty file and one of 2.9 GB.

Two designs were only weighed. Several joined files at once would not help a single large one. A store could hash the second copy itself, but an audit would then trust the store that it checks.

## Memory

`go test ./internal/offline -run - -bench LongBlock` reads one block in which 1 ID in 30 got to stage two. Each cell has the MB allocated and the milliseconds, from the first of two turns on four cores.

| IDs | Audit, before | After | Raw export, before | After | Replay, before | After |
|---|---|---|---|---|---|---|
| 300,000 | 9; 126 | 18; 67 | 15; 8 | 9; 4 | 14; 114 | 10; 135 |
| 3 million | 57; 127 | 18; 111 | 64; 49 | 12; 15 | 64; 143 | 7; 70 |
| 30 million | 538; 1,011 | 23; 196 | 549; 408 | 16; 106 | 551; 493 | 14; 182 |

Readers decode 131,072 IDs at a time, and keep a *digest*: the sums, and the verdicts on the events that they use. The audit goes through the block twice, and compares the two stores' sheets while they are still encoded.
Stretches of 8,192 IDs saved at most 4 MB and no time. Stretches of 2 million took 116 to 228 MB, and twice the time. What still follows the block is its encoded sheets, at 3 MB, since one checksum covers them.

A table export also holds the rows of each block that it is reading, which is 90 MB for production's 3,000 saved events. A sample of parked events used to reconstruct all of a block's million before it was cut.
