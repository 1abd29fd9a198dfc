# A late run divided a block's counts

**Found by** reading, with [the counts in another run](histograms-counted-in-another-run.md). If a late run began within a block and within one report, stage one's counts of that block all went to one run.

**Cause.** A node added up a block's events before control had said where the runs begin.

**Fix.** Until a report, a node lists each event's ID beside its entries, and divides the list if its two ends are in different runs. Beyond 4 MiB of waiting counts it adds up blocks as before, and notes their first and last IDs. Such a sum is left out if a late run begins within it, so no count goes to a wrong run.

**Not taken.** A sum for each slice would rest on runs beginning between slices, which a new dispatcher need not keep to. Lists without a bound would fill the room for an absence of control far sooner.

**Tests.** `TestStageOnesCountsAreDividedWhereALateRunBegins` replaces the expected failure, and `TestCountsThatCannotBeDividedGoToNoWrongRun` has the bound. Nobody has produced this timing on real processes, before or after.

**Cost.** The lists take up to 4 MiB of a node's 64. Adding up an event and reporting it takes 0.1 µs more with five entries, and 2.3 µs more with 200, on crowded cores. The bound keeps that to about 12 ms for each report.
