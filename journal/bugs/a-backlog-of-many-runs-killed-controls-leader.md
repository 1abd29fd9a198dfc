# A backlog of many runs killed control's leader (M7)

**Found by** the tester of counts, with `many_runs_in_a_backlog_kill_control.py`. Stage two was held through 250 short runs, under a histogram of 680 by 680 bins with an alarm. When it resumed, the leader grew from 57 to 1,399 MiB, and died under a cap of 2 GiB.

**Cause.** Since [counts go to their own run](histograms-counted-in-another-run.md), one report can add to any number of runs. Each of those took all of the histogram's cells, however few counts it had: for its sum, its recent counts and its alarm's new counts. The alarms then copied them for all the runs at once.

**Fix.** All three are now a `histogram.Sum`, which keeps its entries encoded until they have two bytes for each cell. So memory follows the counts that have arrived. A save adds up one histogram at a time in one array. The alarms take their counts in batches of at most 2 million cells, and forget all but 16 runs after each.

**Test.** `TestABacklogOfManyRunsTakesMemoryByItsCountsAndNotItsBins`, in which the heap had grown by 1,129 MiB, and must now grow by less than 100. In the tester's script the leader now peaks at 276 and 301 MiB.

**Cost.** A save or a query decodes the listed entries again, which is at most two bytes for each cell. That was not timed. A malformed entry is not logged while it is listed.

**What remains.** Runs that each have counts in most of their bins still take all their cells, for a minute. That memory follows the size of the reports, and has no bound of its own.
