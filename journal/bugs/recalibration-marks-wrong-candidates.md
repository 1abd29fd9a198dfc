# A recalibration marks the wrong candidates

With `stage2_calibration`, `ALGORITHM_fired_LINE` marked a candidate that failed the line, in 92 of 446 events, and the export exited 0.

**Found by** the second tester of the clients, with an algorithm that sorts its rows by a calibrated value. The script was not kept, and was not rerun after the fix.

**Cause.** Stage one's row numbers were taken for stage two's whenever both tables had the same length. With other lengths the marks were dropped unflagged.

**Fix.** Rows are never matched across calibrations. Stage one's requirement is applied to the table that is exported, so a mark always agrees with the values beside it.

**Test.** `TestMarksAreOfTheCandidatesThatStageTwosConstantsGive`.

**Cost.** A candidate that passed stage one narrowly, and fails its cut after the recalibration, has no mark. An event can so have a fired line and no marked candidate.
