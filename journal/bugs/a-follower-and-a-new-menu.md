# A following export mishandled a new menu

After a menu had added a line, `export --follow` ended with 7 of 12 files that lacked its columns. And if control was away just as the menu was to be fetched, it waited for ever.

**Found by** the second tester of the readers, with `follow_ends_with_outdated_files.py` and `follow_forgets_a_menu.py`.

**Causes.** Files were checked for columns only when an export resumed. Blocks counted as laid out before their menus had been fetched.

**Fix.** When columns are added, the files so far are set aside and written again, as a second export would. Blocks count as laid out only once their menus are there.

**Tests.** `TestAFollowingExportEndsWithAllColumnsInEveryFile`, `TestAFollowingExportAsksAgainForAMenuThatItCouldNotFetch`.

**Cost.** Each menu that adds a chosen column makes a follower write the run so far again.

**What the fix broke.** Its tester found two cases, with `new_line_ends_a_follower.py`. A follower ended if its user had moved a finished file away; that file is now written again (`TestAFollowingExportWritesAgainAFileThatWasMovedAway`).
And it ends if earlier blocks were freed to a place that it cannot read. That is open. It exits 1 and keeps its files as `*.outdated`, as a second export would; the fix stays, since the old bug gave a wrong answer with exit status 0.
