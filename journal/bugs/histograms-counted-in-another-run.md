# Histograms counted events in another run (Z3)

**Found by** the testers of the record and of the field, with `histograms_count_a_backlog_in_another_run.py`, `backlog_counts_go_to_the_wrong_run.py` and `histograms_count_a_tail_in_the_stopped_run.py`. One run's histogram had 1,470 events of a line that had passed 600, and the next run's had none. A stopped run had 281 entries of its tail.

**Cause.** A node kept 32 blocks apart between two reports, and added any further block to the nearest of those. It also took the list of a fill's runs for final as soon as a block had been judged. But a tail or a late run is opened only after its events are built.

**Fix.** Two blocks' counts are never joined until control has said that both are in one run for good. Control's answer says how far that is so. Events in the known blocks go by their IDs, since a late run can begin within a block. Others go by their block while the fill is open and short of its stop, and otherwise wait. Stage two keeps its tasks apart too. [The design](../keeping-counts-in-their-runs.md) has the options.

**Tests.** `TestEveryBlockOfABacklogKeepsItsOwnCounts`, `TestTwoTasksInOneBlockCanBeOfDifferentRuns`, `TestTheCountsOfATailWaitForItsRun`, `TestTheCountsOfALateRunThatBeginsWithinABlockWaitForIt`, `TestCountsWaitUntilTheirRunIsFinalAndControlIsBack` and `TestCountsThatFindNoRoomAreStillEligible`. `TestFillingKeepsWithinItsBudgets` had demanded the joining, and has lost that part.

**Cost.** With control down, a node used to keep every count, perhaps in the wrong run. It now keeps 64 MiB of them, and after that only counts events as `eligible`.

**What remains.** Stage one joins the events of one block between two reports. If a fill finishes and gets a late run within that time, and within that block, those events all go to one of the two runs. That was [cured later](a-late-run-divided-a-blocks-counts.md).
