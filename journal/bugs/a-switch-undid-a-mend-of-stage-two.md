# A switch to a file without `release:` undid a mend of stage two

The menu in force had `release: first` and `stage2_release: mended`. After a switch to a file that named no release, stage two ran the faulty code again, and rejected 118 of 143 signal events.

**Found by** the tester of the leads, after the tester of the releases had suspected it.

**Cause.** Such a file got the first of the releases in force, for both stages. A mend that `stage2 move` had made was lost in the same way.

**Fix.** `menu.Chooser` has the one rule, which commands and control share. While the site judges with two releases, a file that names none is refused, and the error lists both. Inheriting for each stage was the alternative, but a file that is read a month later would then not show what it ran.

**Test.** `TestAFileThatNamesNoReleaseNeverUndoesAMend` and `TestAMenuGetsTheOnlyCodeThatItCanMean`.

**Cost.** Such a file needs one or two more lines.
