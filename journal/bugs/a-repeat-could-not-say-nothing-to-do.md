# A command that had to ask twice never said "Nothing to do"

During a fault of control, a command whose effect held already reported that it had acted (U7).

**Found by** the tester of the record, as a lead, and by the comparison of the manual's pages.

**Cause.** A repeat finds nothing to do also when its own first try has acted. The client could not tell the two apart, so any try in doubt counted as a change.

**Fix.** The ledger already remembers each command's token. It now also remembers whether that command found nothing to do, and the reply says so. The monitor keeps the tokens of acknowledgements, and now does the same. A note has no token, and always counts as a change.

**Test.** `TestACommandWhoseAnswerWasLostStillLearnsWhetherItHadNothingToDo` and `TestARepeatedAcknowledgementStillLearnsWhetherItHadNothingToDo` failed without the fix. There was no script to rerun.

**Cost.** The ledger's list of commands has one more key.
