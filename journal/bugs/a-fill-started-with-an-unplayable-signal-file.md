# A fill started with a signal file that no board could play

**Found by** the tester of the fix for [a replaced signal file](a-replaced-signal-file.md).

**How it showed.** A signal file was replaced by one that does not parse. The next fill started, and was all dead time. A site could also finish its upgrade while control lacked the files, and every later start was then refused.

**Cause.** Since that fix, the boards read a replaced file at the start, and control compares only checksums. Nobody parsed the file before the fill began.

**Fix.** `kestrel run start` parses the files first, if its machine has them. `upgrade finish` is refused while control's leader cannot read them.

**Left open.** A start through the API is not checked, since nodes may know nothing of the synthetic detector. Nor are the readouts' own copies. Only synthetic events are lost so.

**Tests.** `TestNoRunStartsWithASignalFileThatNoBoardCanPlay` and `TestAnUpgradeIsNotFinishedWhileControlLacksTheSignalFiles`.

**Cost.** Each start on such a site parses the files once more. A bad copy on the operator's own machine refuses the start too, until it is mended or removed.
