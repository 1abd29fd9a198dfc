# A farm node lost counts as it stopped and as it started (Z3)

**Found by** the tester of the field, with `orderly_stop_loses_the_last_counts.py` and `restarted_farm_counts_none_of_the_backlog.py`. A run lacked up to 100 of its 400 events after a `SIGTERM`. A restarted node counted as few as 50 of a backlog's 750. `eligible` lacked them too.

**Cause.** The reporter returned without a last report. And stage two began to judge before control had declared the menu's histograms.

**Fix.** A stopping node tries for 2 s to report what it has, and asks the leader to save that at once. `kestrel up` stops control after its other nodes. Stage two waits up to 5 s for the first declaration of a menu, and shows progress meanwhile, so it keeps its lease. Stage one never waits.

**Tests.** `TestANodeReportsItsLastCountsAsItStops`, `TestANodeStopsSoonThoughControlIsDown` and `TestOnlyStageTwoWaitsForANewMenusHistograms`.

**Cost.** A node that has counts takes 2 s longer to stop if control is down.
