# The rest of a run undid a change that was called usual

**Found by** the tester of the alarms, as a regression of [handing on a backlog's usual counts](a-backlogs-usual-counts-were-not-handed-on.md). After `acknowledge --usual` and `run next`, the following runs raised the alarm again. With stage two 9 s behind, that had happened before the regression too.

**Cause.** The last counts of the earlier run are a backlog, which had copied the old usual counts. It handed them back to the beam's watcher as the more recent ones, or raised the change again itself. And a change that was called usual under a moved menu was used up by the backlog, if the next run's first counts reached that before the beam's watcher had begun the run.

**Fix.** When the beam's watcher takes a change as usual, every backlog learns that row afresh, and none hands it counts in that run. A change that was called usual in a backlog waits for the beam's watcher if that is about to begin the run.

**Tests.** `TestTheRestOfARunDoesNotUndoAChangeThatWasCalledUsual` and `TestAChangeUnderAMovedMenuThatIsCalledUsualIsUsualInTheNextRun`. Both of the tester's scripts pass, the first also with a lag of 9 s.

**Cost.** Older backlogs that are still draining learn the row afresh too, and lose any finding in it.
