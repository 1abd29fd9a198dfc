# An unfinished copy withdraws an export's files

`export --from` an unfinished transfer renamed the sound files of every block that the copy lacked to `*.outdated`.

**Found by** the second tester of the clients. The script was not kept, and was not rerun after the fix.

**Cause.** A copy shows a block that it lacks as open, and the export took that for a block that a late result had opened again.

**Fix.** A copy's open blocks, and those past its end, say nothing about the files that the folder has.

**Test.** `TestACopyThatLacksBlocksOutdatesNoFile`.

**Cost.** None.
