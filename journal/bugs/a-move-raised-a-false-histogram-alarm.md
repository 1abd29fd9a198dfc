# A move raised a false `histogram_changed`

**Found by** the tester of the clients. `stage2 move` to a corrected constant raised a lasting alarm for a sound detector. So did a switch while stage two was behind.

**Cause.** The beam's watcher read a run's sum over all menus, and took it for the menu in force. So a moved menu's counts were held against the old menu's, and an old menu's backlog was learnt as the new one's.

**Fix.** Counts under another menu are kept out of that watcher's windows, and watched as a backlog of their own menu. They stay in if the histogram has a `reference`, which holds for every menu, or if it shows a change, which the other menu may repair. The sum leaves such counts out until the watcher has been told of them, or a report that came between the two readings would be learnt.

**Tests.** `TestAMoveToOtherConstantsRaisesNoAlarmAndIsStillWatched`, `TestAnEarlierMenusBacklogIsNotLearntAsTheNewOnes` and `TestTheAlarmsSumHasAnotherMenusCountsOnlyOnceTheyAreTaken` failed without it. `TestAMoveThatRepairsAChangeEndsItsAlarm` guards the exception. Both of the tester's scripts pass.

**Cost.** A true change under a moved menu stands for ten minutes, as in any backlog. Counts are set aside only if their own menu also gives the histogram an alarm.
