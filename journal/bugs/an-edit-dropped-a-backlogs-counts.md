# An edit of a histogram dropped a backlog's counts

**Found by** the tester of counts, with `edit_drops_a_backlogs_counts.py`. Stage two was resumed, and a histogram's bins were changed at once. Two whole runs then had neither form, a third had 390 of its 500 events, and nothing was logged.

**Cause.** A report names a form only by its ID. Control knew an ID only if the run already had that form, or the menu still declared it. But the farm fills the earlier form until it hears of the edit, and a backlog can bring it many new runs meanwhile.

**Fix.** Control looks the ID up in the menu's former declarations, which were still in its cache. Counts that it cannot place are now logged.

**Test.** `TestCountsThatWereUnderWayAtAnEditReachARunThatHadNone`. The tester's script passes.

**Cost.** There is one search of the cache when a run first gets a form that is no longer declared.

**What remains.** A new leader has no former declarations, so it drops such counts if it takes over between the edit and their report. Curing that needs the former specs in the ledger or in the report. That was [done later](a-new-leader-dropped-an-edited-forms-counts.md).
