# A stop whose answer was lost said "Nothing to do"

The stop acted once, and exited 0. Only the message was wrong.

**Found by** the tester of the fixes, after `10ce580`.

**Cause.** A repeat describes the run as it is now, and the command took `Ended` to mean that it had ended before.

**Fix.** `run stop` says "Nothing to do" only if no try can have acted, as every other command does. The ledger's record is unchanged.

**Test.** `TestAStopWhoseAnswerWasLostDoesNotDenyItsEffect`. `faults/found/fixes6/repeated_stop_denies_its_effect.py` (in commit `f2fe9f4`) passes 2 of 2, and its control.

**Cost.** A stop of a run that had ended, whose first answer is lost, says "run 1 has ended".
