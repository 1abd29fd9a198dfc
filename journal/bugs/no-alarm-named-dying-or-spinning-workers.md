# No alarm named workers that kept dying or spinning

A release that leaked memory slowed the farm, and one whose threads spun starved stage two. Neither had an alarm (U5; K56, K57).

**Found by** the developers, who had listed both as known issues.

**Cause.** The monitor heard only of deaths that an event had caused, and nothing measured a worker that had no work.

**Fix.** A pool counts the workers that end by themselves. Once a second it also takes a 25 ms look at each idle worker's processor time. `workers_dying` and `workers_spinning` come from those counts.

The first trial on real processes showed a further untruth: the leaking release raised `algorithm_slow`, because every stop that no trial confirmed was taken for slowness. Crashes no longer count as that.

**Tests.** `TestAnAlarmNamesWorkersThatKeepDying`, `TestAnAlarmNamesWorkersThatSpin`, `TestAnAlgorithmWhoseWorkersCrashIsNotCalledSlow` and `TestCrashesThatNoEventRepeatsAreNotTakenForSlowness` all failed first. On real processes, a leaking C++ release raised its alarm within 35 s in one trial of two, a spinning one within 12 s in its one trial, and a sound one raised neither.

**Cost.** Each worker costs its node two wakings a second. Deaths must be 10 s apart to count, so that alarm takes at least 20 s.
