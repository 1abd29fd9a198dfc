# A repeated transfer listed less than its folder had

After a disaster an operator verified the copy by transferring again. That exited 0, and left the last copy of saved events unreadable.

**Found by** the tester of the operator's tools, with the scripts of `operator4`.

| Script | Cause | Fix |
|---|---|---|
| `transfer_forgets_a_lost_run.py` | Entries that the ledger did not list were taken for damage, although `recover --lose-data` had lost their blocks. Dead time replaced a complete file, since the ledger knew of no loss | A sound manifest with such blocks is refused before anything is written. An entry that has more than the ledger's block stays, whatever the reason |
| `transfer_calls_a_whole_file_destroyed.py` | An archive counted as destroyed only if it had no stores, but the ledger still names those of copies that cannot be mended | It is destroyed if all its IDs are gone |
| `destroyed_blocks_stop_a_transfer.py` | The same: eight such blocks ended every transfer | The same |
| `garbled_manifest_is_replaced.py`, with `GONE=1` | With no manifest, nothing looked for a destroyed block's file | It is read through, and listed if it is intact |

**What failed.** The refusal first went by the run's length from before the lock was taken, and so met a follower that took over from another (`fixes7/follower_is_handed_over.py`, by the tester of the fix).

**Tests.** `lastcopy_test.go`, `TestAnAlteredManifestStaysIfItHasMoreBlocksThanTheLedger`.

**Cost.** A transfer that resumes lists the run's blocks once more.

**Not covered** by this fix were [files that no manifest lists](a-transfer-ignored-unlisted-files.md).
