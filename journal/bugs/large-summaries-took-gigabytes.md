# An export of large summaries took gigabytes

**Found by** a tester of summaries. A block with 100 summaries of 8 MiB took 2 GB.

**Cause.** An export read a window of at least 16,384 rows at a time, whatever their bytes. A block that was to be joined was held whole, and each Parquet file held several row groups of 128 MiB.

**Fix.** The archive's index gives each record's length, so a window of large summaries is cut into portions of 16 MiB. Only one such block is read for every four cores, and at least two. If it is to be joined, it waits in a nameless file in the export's folder. A row group now ends at 32 MiB.

**Measured** on three cores of a busy machine, twice each, from a transferred run. The large run had three blocks of 400 summaries of 2 MB, and the small one four blocks of 100,000 summaries of 210 bytes.

| Export | Before | After |
|---|---|---|
| Large, ROOT | 3.5 to 3.6 s, 5.5 GB | 2.2 to 2.8 s, 0.6 to 0.7 GB |
| Large, Parquet | 4.4 to 6.4 s, 5.7 GB | 2.7 to 3.6 s, 1.1 to 1.2 GB |
| Large, joined, ROOT | 5.0 to 9.5 s, 5.2 GB | 5.3 to 5.7 s, 0.4 to 0.6 GB |
| Large, joined, Parquet | 4.1 to 8.7 s, 5.1 GB | 6.3 to 6.9 s, 0.6 GB |
| Small, in all four ways | 0.8 to 1.1 s, 0.6 to 0.8 GB | 0.7 to 1.0 s and once 2.0 s, 0.6 to 0.7 GB |

The small Parquet files are the same byte for byte. pyarrow read the same tables from the large ones, and ROOT the same numbers from one large file and one small one. Memory no longer follows a block's size, but it still grows with the cores. That was not measured beyond three.

**What failed.** The first version also limited the bytes that all blocks read at a time, and took any window of over 32 MiB for large. A production block's ordinary windows reach that size, and would have kept only eight cores busy. Cutting the windows alone left Parquet at 2.9 GB.

**Tests.** `TestAWindowOfLargeRecordsIsCutByItsBytes` and `TestLargeSummariesAreExportedWholeAndInOrder`.

**Cost.** A joined export of large summaries writes them twice, and needs room for the blocks that wait. Rows of over 8 KB get more row groups than before, with the same values.
