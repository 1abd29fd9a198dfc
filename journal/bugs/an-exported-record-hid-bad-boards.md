# An exported record hid bad boards (M9)

**Found by** the tester of a physicist's work. `blocks --json` gave two blocks `bad_boards`, and the records in their exported files looked like those of sound blocks.

**Cause.** Flags belong to the run, and only `kestrel blocks` copied them into a block's summary.

**Fix.** Raw files, exported tables and the movers' tables now have the flags that the run had when the file was written.

**Test.** `TestAFilesRecordNamesItsBlocksBadBoards`.

**Not taken.** A later flag does not make an export write a file again. Users move a complete block's file away and rely on getting its events once. The manual says so, and names where the latest flags are.
