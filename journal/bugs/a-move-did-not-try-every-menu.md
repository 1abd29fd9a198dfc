# `stage2 move` did not try every menu that it reached

A run had 3 s under a loose menu and 18 s under a tight one. A move to a third menu passed with no warning, and a protected line lost 99 of the loose menu's 128 events. A move just after a switch was not tried against the new menu at all.

**Cause.** The trial and control each had their own idea of which menus a move reaches. The trial took one sample of the whole run, and an earlier fix had added a sample for each later menu that had parked something.

**Fix.** The trial divides the open and coming blocks by the menu that parks them and the menu that decides them, and every part gets a sample and a verdict of its own. Control lists the coming menus in the run's record. The command sends the menus that it has covered, and control refuses the move if it reaches any other, which closes the race with a switch during the trial.

A menu that has parked little borrows the other menus' parked events, since a move needs their stage one to be identical. Without that, every move in the seconds after a switch would have been refused. It never borrows saved events, which lack exactly what only the looser menu saves.

Starts, switches and moves now ask one function, `runnable`. So a move is also refused if the new menu cannot use the payloads that the run's first open block would get, as a switch already was.

**Tests.** `TestAMoveIsTriedOnEachMenuThatItReaches`, `TestAMenuWithNoSampleStopsAMoveThatMayNarrowIt` and `TestAMoveIsRefusedIfASwitchHasOvertakenItsTrial`.

**Cost.** The trial judges up to 10,000 events for each menu, where the later menus used to share that many.
