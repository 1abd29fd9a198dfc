# A new leader dropped the counts of an edited form

**Found by** reading, with [the edit that dropped a backlog's counts](an-edit-dropped-a-backlogs-counts.md). If the leader changed between an edit and the report of the earlier form's counts, a run that had none of them yet lost them.

**Cause.** Only the old leader's memory had the earlier form's bins.

**Fix.** The ledger's record of a family's histograms keeps its earlier texts, in the commit of the edit. It keeps the last that differs, and up to 16 within 256 KiB. A leader parses them only when it meets a form that it does not know.

**Not taken.** A report could bring its own specs, but every report would have to, since a node repeats it unchanged to the next leader.

**Tests.** `TestANewLeaderTakesCountsThatWereUnderWayAtAnEdit` replaces the expected failure. `TestAFamilysEarlierHistogramsTakeBoundedRoom` has the bound, and `TestAnEditOfHistogramsSurvivesARecovery` the ledger. On real processes the only farm node was paused before its first report, through an edit and a restart of control. The run had 6,500 of its 8,000 events before the fix, and all 8,500 of another after it.

**Cost.** The record is larger, and has one more key in site version 4. A site at version 3 has no such record, so it can still lose those counts until its upgrade is finished.
