# A run that its caller numbers could not be held or calibrated beforehand

Commands refused the coming run's number. A hold on the only number that they took missed the run, and could never be ended.

**Found by** the testers of control and of the releases.

**Cause.** Commands knew only the last number plus one, and a start ignored what had been ordered for the numbers that it passed over.

**Fix.** Commands take any number that a run may still get. A start is refused if it would pass over a hold or a payload that its own run lacks. A hold on a number that no run can get no longer counts.

**Test.** `TestCommandsCanNameAnyNumberThatARunMayGet`.

**Cost.** Such a start needs one more command, which its error names. A mistyped number above the newest run's is no longer refused.
