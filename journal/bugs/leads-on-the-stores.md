# Leads on the stores that could have lost data

The testers of the stores and of the operator's tools left these by reading. Those that were reproduced have files of their own.

| Lead | Outcome |
|---|---|
| A repeated `block close` ends the block's doubt, and lets it be freed | A retry of the same command is now obeyed once, like other commands; it has no test of its own. A second command is the manual's way to give that word, and the history says so. Nothing is freed without `transfer --free`, and a result that returns later is kept |
| A silent store is retired although it holds a segment that the ledger keeps | Reproduced and fixed: it is held back like a live one (`TestASilentStoreWithAKeptSegmentIsNotReportedEmpty`). For a new leader it was [fixed later](a-new-leader-retires-a-keeper.md) |
| Blocks in doubt are estimated by the clock | Not tried. It needs stores of two racks lost, and feeders or control's clock off by over a second |
| A store in an old mirror is excused as silent | [Fixed earlier](an-old-mirror-excuses-silent-stores.md) |
| `node absent` on a stale ledger | `old_mirror_and_write_off.py` shows that it changes nothing |
| `fill --dir` deletes a folder `rollback` | [Fixed earlier](fill-deletes-a-users-folder.md) |
| A round that ends before the inventory; `offeredUpTo` with one of two racks absent; `revive` of a freed block | Closed by the second tester of the stores, in `faults/found/stores2/README.md` (in commit `f2fe9f4`) |
| A full control disk with the newest log; a hung read in a scrub; a snapshot's reply past 256 MiB | Hangs that lose nothing. Not tried |
