# An export of large summaries took gigabytes

**Found by** a tester of summaries. A block with 100 summaries of 8 MiB took 2 GB.

**Cause.** An export read a window of at least 16,384 rows at a time, whatever their bytes. A block that was to be joined was held whole, and each Parquet file held several row groups of 128 MiB.

**Fix.** The archive's index gives each record's length, so a window of large summaries is cut into portions of 16 MiB. Only one such block is read for every four cores, and at least two. If it is to be joined, it waits in a nameless file in the export's folder. A row group now ends at 32 MiB.

**Measured** on three cores of a busy machine, twice each, from a transferred run. The large run had three blocks of 400 summaries of 2 MB, and the small one four blocks of 100,000 summaries of 210 bytes.

TABLE

**What failed.** The first version also limited the bytes that all blocks read at a time, and took any window of over 32 MiB for large. A production block's ordinary windows reach that size, and would have kept only eight cores busy. Cutting the windows alone left Parquet at 2.9 GB.

**Tests.** `TestAWindowOfLargeRecordsIsCutByItsBytes` and `TestLargeSummariesAreExportedWholeAndInOrder`.

**Cost.** A joined export of large summaries writes them twice, and needs room for the blocks that wait. Rows of over 8 KB get more row groups than before, with the same values.
