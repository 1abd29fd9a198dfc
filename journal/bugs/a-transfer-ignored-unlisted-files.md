# A transfer ignored the files that its manifest did not list

**Found by** reading, by the testers of the operator's tools and of the fixes, and on real processes by the tester of the core. `operator4/folder_has_more_than_its_manifest.py` shows four ways. In each the transfer exited 0.

| `CASE` | What happened |
|---|---|
| `recovery` | With the manifest gone after `recover --lose-data`, the new one listed 63 of the folder's 134 events |
| `salvage` | With the manifest gone after a salvage, the whole file was passed over for the salvaged one |
| `returned` | A last copy that was away during one transfer was never listed again |
| `reopened` | A block that was copied while damaged, and again when whole, left both files, so a reader of every file saw events twice |

A salvage that cost a damaged block only quarantined events also replaced its fuller file, and a manifest on a bad sector failed every transfer.

**Cause.** A transfer knew a file only by the manifest or by the ledger's name for it, and never listed the folder. It compared two files only by their number of saved events.

**Fix.** A transfer lists the folder, and reads from each unlisted archive which block it holds. Two archives of a block are compared by every decision and every event's bytes.
One that has all that the site has, and more, is listed. One that the listed file covers is removed, after the manifest is written. Any other fails the transfer, and stays.
A folder with no manifest, whose blocks the ledger has lost, gets a manifest of its files and is then refused as before. An unreadable manifest counts as garbled.

**What failed.** The first version took a file's block from the run's offset, which is wrong in a late run. It also counted a freed file that it could not find as empty, and so listed an outdated one in a folder that had moved. Both came from reading it again.
It also removed any file that equalled the listed one. With a garbled manifest, a second site with the same generated beam so deleted the first one's freed files (the tester of the fix, `fixes11/transfer_deletes_another_sites_files.py`). An equal file now goes only if a sound manifest has listed it.

**Tests.** `unlisted_test.go` in `offline/transfer`.

**Cost.** Two listings of the folder for each transfer, and a reading of both files of a block that has changed. Transfers now delete, so a bucket's keys must allow that, or the transfer fails and names the file.

**Limits.** Only the manifest tells sites apart. Without it, another site's damaged file is taken for outdated if this site has the very same events, and more. A menu that both the manifest and the ledger have lost cannot be listed, since an archive has only its version. Events are not merged from two files that each lack some: both are kept, or the site keeps its own, and the transfer fails.
