# A revoked user read the menus and notes

**Found by** the review of [revocations that are lost with the ledger](revocations-lost-with-the-ledger.md#commands-wait-for-a-proved-list), which left it as a known issue.

**How it showed.** Control runs from a backup that lacks a revocation, and the stores that know of it are silent. The revoked user's commands were refused, but control still gave that user the menus and the notes. The known issue named the history too, which in the test already waited for the stores.

**Cause.** Only commands waited for a proved list of revoked users. The reason was that the crew must see which stores to start, and for that the status is enough.

**Fix.** Those calls now wait for the proved list too, and are then refused. A node's credentials still read them, with `--as-node`.

**Test.** `TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList`, which failed first.

**Cost.** Sound users cannot read them in that state either. It needs a new leader, silent stores in two racks, and no store whose list was confirmed in the last 30 s.

**What is left.** The status and the lists of runs, releases and payloads are still given. Refusing the status would darken the control room while the readouts spill, so the test keeps its expected failure.
