# A following export mishandled a new menu

After a menu had added a line, `export --follow` ended with 7 of 12 files that lacked its columns. And if control was away just as the menu was to be fetched, it waited for ever.

**Found by** the second tester of the readers, with `follow_ends_with_outdated_files.py` and `follow_forgets_a_menu.py`.

**Causes.** Files were checked for columns only when an export resumed. Blocks counted as laid out before their menus had been fetched.

**Fix.** When columns are added, the files so far are set aside and written again, as a second export would. Blocks count as laid out only once their menus are there.

**Tests.** `TestAFollowingExportEndsWithAllColumnsInEveryFile`, `TestAFollowingExportAsksAgainForAMenuThatItCouldNotFetch`.

**Cost.** Each menu that adds a chosen column makes a follower write the run so far again.
