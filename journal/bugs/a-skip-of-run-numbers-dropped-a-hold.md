# A skip of the run numbers dropped the hold on the coming run

After a recovery had skipped ahead, the run that was to wait for its calibration was decided with the default one.

**Found by** the tester of the operator's tools, in 2 runs of 2.

**Cause.** The hold named a number that no run could get any more. The two other ways of passing over a number refuse, or hand its orders on.

**Fix.** A skip that passes a number with a hold, a priority or a payload moves all such orders along by its own length.

**Test.** `TestASkipOfRunNumbersHandsOnWhatWasOrderedForComingRuns` failed without the fix, and the tester's script passed 3 times of 3.

**Cost.** If the lost ledger had already taken that run, the next one is held too, until an operator resumes it.
