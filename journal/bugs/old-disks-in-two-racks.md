# Old disks in two racks hid released results

Shaken blocks have since been replaced by [a simpler rule](../dead-time-yields.md), and the whole results that come too late are [kept in a form that can be exported](../kept-results.md).

If two stores came back with snapshots that lacked only parcels of which the ledger had not heard, those events became dead time for good. The results were deleted when the real disks returned.

**Found by** the fixer of [results on two lost stores](results-on-two-lost-stores.md).

**Cause.** Dead time yielded only where a store was known to lack files. Such a disk looks exactly like a sound one after a power cut.

**Fix.** The loss cannot be seen, so nothing final rests on its absence. When stores in two racks restart or are lost before one sweep has ended, the blocks that had begun are *shaken* (`olddisks.go`).
Their dead time claims no IDs, and yields to a segment that a store has *inherited*: its parcels were on the disk when the store started. The store says so with each offer (`segfiles/inherited.go`).
An inherited result that comes too late to beat a lesser verdict is kept, also if its segment wins other IDs and is judged. Unlike blocks in doubt, shaken ones need no operator, and can be freed.

**Tests.** `olddisks_test.go`, `putback_test.go`, `inherited_test.go`, `results_put_back_on_old_disks.py` and `restarted_store_waits_for_control.py`.

**What failed.** Letting dead time yield to any segment in an inventory let a late attempt pass for a returned result after each change of leader.
The ledger then worked out for itself what a store had come back with, by having it refuse writes until it had offered all. A tester showed that a store which started just before control failed took no writes for the whole outage.
To tell late attempts apart, a disk whose mirror had seen the dead time count brought nothing back for a minute. That deleted released results which were put back within the minute, and late attempts on rolled-back disks still passed.
At first only a segment that won nothing was kept. One that also won some dead time was deleted once it was judged, and so were its results for a freed block.

**Cost.** An offer has one more field. A late attempt that is on a store's disk at its start is kept beside the lesser verdict that won.
The simulation called that garbage, and now lets it pass if stores in two racks have restarted (`yielding.go`). One of them had been listed as "blocks cannot be listed", because the last survey before the deadline happened to wait for a manifest.
Dead time in a shaken block is listed under its block's menu and level, not its slice's.

**The ledger alone cannot do better.** [Readouts now bear witness](../readouts-bear-witness.md), which narrows the following case. A verdict that lacks boards counts in a shaken block, and a decision never changes. The whole result is kept on its stores, and `history` names it.
Take two histories in which control is down, the power fails everywhere, and one readout loses its fragments of an event. In the first the event's result had reached two stores, which are restored from snapshots taken just before that. In the second it was never written.
Every disk then has the same bytes in both, and no process has survived to remember more. So the ledger must act alike. If it counts the `incomplete` verdict, that stands in the first history.
If it waits, then after every ordinary power cut no such event is decided until an operator vouches for the disks, which breaks the promise that completion comes by itself.

**A bug of the fix.** A late attempt [could change a block that was shown as final](a-late-attempt-opens-a-final-block.md), which the tester of this fix showed. That is fixed.

That tester also showed that the simulation's allowances were wider than their cases: one rack's restart was enough for the first, and any two losses for a deferred verdict. Both are narrowed.
