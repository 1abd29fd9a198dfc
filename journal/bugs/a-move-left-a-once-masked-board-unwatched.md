# A move left a once-masked board unwatched

**Found by** the tester of the alarms, as a regression of [the cure for a move's false alarm](a-move-raised-a-false-histogram-alarm.md). A board was masked for 2 s. After `stage2 move` its gain halved, and no `board_changed` came.

**Cause.** A moved menu's counts are watched as a backlog, and a backlog left out every board that was masked at any time in its run.

**Fix.** In the run that is taking beam, a backlog leaves out the boards that are masked now, or were in the counts' own blocks, as the beam's watcher does.

**Test.** `TestABoardIsWatchedAgainAfterItsMaskUnderAMovedMenu`. The tester's script has its alarm after 16 s.

**Cost.** None was found. The backlog of a run that has ended still leaves out every board that the run ever masked, as it did before.
