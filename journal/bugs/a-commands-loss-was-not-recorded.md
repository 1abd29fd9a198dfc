# A loss that only `kestrel transfer` found was not recorded

The command copied a spoiled file again and gave a warning. Movers and later commands then freed blocks into that destination, with no alarm.

**Found by** the developer of the earlier fixes for lost files, who left a failing test.

**Cause.** Only a mover could record a loss, and the command's repair removed the evidence.

**Fix.** The command leaves a note at the destination before it mends anything. A mover has control record it, and only then removes it. Control now refuses an operator's freeing too while it distrusts the destination. Where no policy applies, the note makes one `--free` fail. The note of an only copy holds until that file reads back.

**Tests.** `TestALossThatACommandHasFoundIsRemembered`, `TestALossAtTheSitesDestinationIsLeftForAMover`, `TestTheNoteOfAnOnlyCopyStaysUntilTheCopyIsBack`, `TestACommandsNoteStaysUntilControlHasItsLoss` and `TestACommandFreesNothingIntoADestinationThatIsNotTrusted`. The opposite cases are in them: a repeat after the refusal, a file that is put back, a run before `from_run`, and another destination's loss.

**Cost.** Each batch lists one more folder. A user who may write a run's folder but not `.kestrel` gets an error after the repair.

**What was dropped.** A call to control would have needed an operator's credentials, which a physicist's transfer lacks, and control keeps no record of destinations outside its policy.

## A whole folder

The tester of this fix found that a command copied a purged folder again and left no note, since a folder with no manifest looks new. At one of the site's destinations, a command now first compares the manifest with control's count of copied blocks. That costs one more call and one more read. `TestACommandNotesALostFolderBeforeItCopiesItAgain` failed without it.

The first version tried to spare a bucket that expires its files, by asking about the very manifest that had gone, and so refused every such bucket (`TestACommandCopiesARunAgainIntoABucketThatHasLostIt`). The second spared no bucket, so copying an expired run again stopped all freeing (`TestARunThatABucketHasExpiredIsNoLoss`). Now a bucket's rules are also applied to a file that has gone.
