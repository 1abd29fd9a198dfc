# A copy passed for up to date without its flags (M9)

**Found by** the testers of the readers, of the decisions and of a physicist's work, in four scripts. A flag never reached the copy of a run that waited for stage two. A run that was freed by hand missed control's later flags, and still had the site's date. Two flags within one second had one date.

**Cause.** "Up to date" had three definitions. The movers and `transfer status` compared the flags' edition only once a run had drained, and before that only counts of blocks. `lumi --from` printed the time of the last operator's flag, in whole seconds.

**Fix.** `RunCopy.LacksFlags` compares the edition for any run, and the movers, their queue and `transfer status` use it. Control dates its own changes too. `lumi --from` prints what makes up the edition: the number of the last change, its exact time, and whether the check was unfinished. In a bucket with versions, a flag of a checked block no longer waits up to 15 minutes for the next manifest.

**Tests.** `TestAFlagIsWorkWhileItsRunWaitsForStageTwo`, `TestARunThatWaitsForStageTwoCountsAsWaitingWhileItsCopyLacksAFlag`, `TestAFlagOfACheckedBlockDoesNotWaitForAVersionedBucketsNextManifest`, `TestFlagsAreKeptByRunAndOutdateItsCopies` and `TestTwoEditionsOfTheFlagsNeverReadAlike`.

**Cost.** The notice has changed. A flag makes a mover resume a waiting run, which checks the size of each of its files.

**Not taken.** `run list --json` could have had the edition as one number. But that number changes when a check ends, and a finished run's row is meant to change only with news. Nothing brings control's late flag to a folder that no mover tends, since no node need be able to write there. Such a copy can now be told to be outdated.

**A script that no longer runs.** `late_stuck_flag_never_reaches_a_freed_run.py` needs a quiet board's last blocks to count as good before control flags them, and since blocks need evidence they do not. A copy without that condition, and with the same verdict, passed three times of three.
