# A move that ruined a line needed no `--force` under beam

**Found by** the second tester of decisions, with `ruinous_move_under_beam.py`: a slip in a constant drew only a warning, and 38 of 70 Z were rejected for good.

**Cause.** An earlier fix of this round let only parked events refuse a move. While stage two keeps up, next to none are parked, yet the move covers all that the run has yet to park.

**Fix.** A fall among the saved events, which are tried when few are parked, refuses it too.

**Test.** `TestAMoveIsTriedOnTheEventsThatItWouldReach`.

**Cost.** Saved events cannot show a rise. So a move that swaps half of a line's events for others needs `--force` when few are parked.
