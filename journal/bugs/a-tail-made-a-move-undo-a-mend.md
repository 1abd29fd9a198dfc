# A tail made `stage2 move` undo a mend (W1)

**Found by** the tester of the record, on the first fixes of the payloads. Without `--run` and `release:`, the command gave all of a run's parked events to the unmended release.

**Cause.** It chose the code by the last run in the list, which was the tail. Control moves the newest run that is not late.

**Fix.** Both use `model.CurrentRun`.

**Tests.** `TestAMoveChoosesItsCodeByTheRunThatItMoves`.

**Cost.** None.
