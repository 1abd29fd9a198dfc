# A mover's memory grows with its run (open)

**Found by** [an hour's fill](../an-hours-fill.md), at about 12 KB a block.

**Measured.** A site with blocks of 50 ms copied archives and Parquet tables, and freed each block. The mover's least memory in 30 s rose from 9 MB at 580 blocks to 27 MB at 2,388, or by 10 KB a block. A heap profile had only about 3 KB a block in use. Nearly half of that was the ledger's record of each block, held once for each destination. The rest of the growth is the collector's headroom, and the copies that are made whenever a manifest is written or read.

**Changed.** A transfer of tables no longer holds the records, which its manifest never had. By the profile that is about a fifth of what was in use. It was not measured again.

**Not fixed.** A manifest lists the whole run, and the last one has every record. Fetching the records only at the end would leave the peak as it is. Flat memory needs a manifest in pages, which is a new format for every reader of a destination.

**Test.** `TestOpenBugATransferHoldsAnEntryForEveryBlockOfItsRun`.
