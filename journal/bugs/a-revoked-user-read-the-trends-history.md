# A revoked user read the history through the trends

**Found by** the tester of the operator's tools, in [the fix that closed the history](a-revoked-user-read-the-menus.md). While control ran from an old backup, `/v1/past` gave a revoked user the last twelve hours of the history, and `kestrel histograms` gave the runs' counts.

**Cause.** The list of calls that need a proved list of users lacked those two.

**Fix.** Histograms are refused in that state, and the trends come without the history. The crew keeps the trends themselves.

**Test.** `TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList`.

**Cost.** Sound users cannot see those in that state either.
