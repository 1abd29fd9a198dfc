# A following export mishandled a new menu

After a menu had added a line, `export --follow` ended with 7 of 12 files that lacked its columns. And if control was away just as the menu was to be fetched, it waited for ever.

**Found by** the second tester of the readers, with `follow_ends_with_outdated_files.py` and `follow_forgets_a_menu.py`.

**Causes.** Files were checked for columns only when an export resumed. Blocks counted as laid out before their menus had been fetched.

**Fix.** When columns are added, the files so far are set aside and written again, as a second export would. Blocks count as laid out only once their menus are there.

**Tests.** `TestAFollowingExportEndsWithAllColumnsInEveryFile`, `TestAFollowingExportAsksAgainForAMenuThatItCouldNotFetch`.

**Cost.** Each menu that adds a chosen column makes a follower write the run so far again.

**What the fix broke.** Its tester found two cases, with `new_line_ends_a_follower.py`. A follower ended if its user had moved a finished file away; that file is now written again (`TestAFollowingExportWritesAgainAFileThatWasMovedAway`).
And it renamed all its files `*.outdated` and ended, if earlier blocks were freed to a place that it cannot read.

**The second fix.** A table that only lacks columns is no longer set aside, by a follower or a resumed export. A wider one takes its name once it is whole, after the new blocks have been written.
One that cannot be written again stays, and the export names its blocks and exits 1 when all else is done. One whose block the stores have lost is set aside as before, since it may be the last copy.
The tests are in `internal/offline/export/widen_test.go`. The script passes 4 of 4 over its three triggers, and so does its control.
For a moment, or until a block can be read, a folder now has tables with different columns. Tables are written again one at a time, though their blocks are read in parallel.

**A wrong guess.** Waiting for a destination as for a store would wait for ever on one whose permissions are wrong.
