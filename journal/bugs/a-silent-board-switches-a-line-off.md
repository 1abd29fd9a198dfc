# A board's short silence switched a line off

**Found by** the second tester of decisions, with `short_board_outage_switches_line_off.py`: 0.2 s without a board cost a `switchable` line 350 to 400 whole events.

**Cause.** Its algorithm panicked on the nil payload, and failures on incomplete events counted toward the threshold, though no line can save those.

**Fix.** No panic, death or exhaustion counts on an event that lacks an unmasked board.

**Test.** `TestAFailureOnAnIncompleteEventCountsAgainstNoAlgorithm`.

**Cost.** An algorithm that exits whenever a board is missing stays on, and slows the farm until the board returns or is masked.
