# A second move was tried against the wrong menu

**Found by** the second tester of decisions, with `second_move_is_tried_against_the_first_menu.py`: a second move dropped the first one's correction with no warning, and 300 of 300 Z were rejected.

**Cause.** The trial compared the new menu with the one that parked the events, and knew nothing of the run's moves.

**Fix.** `runs` lists the `moves` of a run that has not drained, and the trial applies them first.

**Test.** `TestASecondMoveIsComparedWithTheFirst`.
