# A fast backlog hid a hot channel

**Found by** the author of [the cure for a burst's false alarm](a-burst-in-a-backlog-raised-an-alarm.md), as its cost. A change that only adds entries raised no alarm if its backlog arrived within three periods.

**Cause.** A report added up all of a run's blocks, and that sum is also the sum of one burst.

**Fix.** If one of stage two's histograms has an alarm, a node reports a run in up to 16 stretches of blocks. They are cut at multiples of a power of two, so all nodes' stretches fit together. When a window's sum differs, control joins the stretches into periods that share no block, each with 4 s and 100 events. Three in a row that differ prove the change. Fewer add nothing to the old rule, so a burst that two nodes report in turn is not counted twice. The message's form is unchanged.

**Not taken.** Each stretch could have been a window of its own. That loses the power of the whole sum, and the run that is taking beam is watched by its totals.

**Tests.** `TestFurtherEntriesThatLastAreShownInABacklogThatArrivesAtOnce` replaces the expected failure. The others are `TestABurstRaisesNothingWhereverTheNodesDivideIt` and `TestABacklogThatAnAlarmWatchesIsReportedInStretches`. On real processes, two boards were hot for 25 s of a backlog that drained in 1.2 s. That raised nothing before, and raises the alarm now. A burst of 2 s raises nothing.

**Cost.** With such an alarm, a report has a part for each block of stage two, up to 16, where it had one. That was not timed on a wide farm. A change that only adds entries must still reach into three stretches, which are an eighth to a sixteenth of a report's beam each.
