# A second setting's raw file has another stream's name

The streams `muons` and `muons.1`, exported raw into one folder, wrote files of the same name, and one stream lost events with exit 0.

**Found by** the tester of the readers (N66).

**Cause.** A block's second setting went to `…-muons.1.raw`, and a stream's name may have a dot.

**Fix.** It goes to `…-muons+1.raw`, since no name may have a plus. Files with the old ending are still taken up by a resumed export.

**Test.** `TestASecondSettingsFileHasNoNameThatAStreamCouldGive`.

**Cost.** A script that spells out `.1.raw` must change. `*.raw` finds both.

**What failed.** An earlier change told the two apart when it looked for files, but the second export still overwrote the first one's.
