# Old disks in two racks hid released results

If two stores came back with snapshots that lacked only parcels of which the ledger had not heard, those events became dead time for good. The results were deleted when the real disks returned.

**Found by** the fixer of [results on two lost stores](results-on-two-lost-stores.md).

**Cause.** Dead time yielded only where a store was known to lack files. Such a disk looks exactly like a sound one after a power cut.

**Fix.** The loss cannot be seen, so nothing final rests on its absence. When stores in two racks restart or are lost before one sweep has ended, the blocks that had begun are *shaken* (`olddisks.go`).
Their dead time claims no IDs, and yields to whatever a store has at a later start. Unlike blocks in doubt, they need no operator, and can be freed.

**Tests.** `olddisks_test.go`.

**What failed.** Letting dead time yield to any segment in an inventory needed no record, but a late attempt then passed for a result that was brought back, after a change of leader.
Keeping every whole result that lost to a lesser verdict in a shaken block also kept late attempts for ever, in 2 of 7,000 simulated schedules. Now it must have come with a store's start.
A late attempt that was still unoffered when its store restarted also passed for a returned result, in 2 of 6,000. So a disk whose mirror saw the dead time count brings nothing back for a minute. Files that are put back on it within that minute are deleted.

**Cost.** Once a site has such dead time or verdicts that lack boards, as after a power cut under beam, a store takes no writes for one round after each start. That dead time is listed under its block's menu and level, not its slice's.

**Still open.** A verdict that lacks boards counts in a shaken block, and a decision never changes. The whole result is kept on its stores, and `history` names it (`open_test.go`).
No rule can do better: the ledger hears the same from sound disks after any power cut, so it would have to defer all such verdicts until an operator vouched for the disks.

In 3 of 16,000 simulated schedules a damaged block still opens again, which the checker refuses. Two were partly traced, and seem to be late attempts that passed for results brought back, one on a rolled-back disk.
At `aebd129` the seeds are 1100300905, 1100308878 and 1100319184.

**What the fix broke.** Its tester showed with `restarted_store_waits_for_control.py` that a store which is treated as returning takes no writes until control's next word, so none during an outage of control that begins just then. That is open. The fix stays, since the old bug deleted released results.
