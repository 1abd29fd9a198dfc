# A store that only control could not hear counted as swept

The farm went on writing to it. When another rack then lost a disk, `scrub` passed and `node retire` returned, although the store had the only copy of released events.

**Found by** the tester of the stores: `all_clear_beside_an_unheard_store.py` and `retire_two_unheard_stores.py`.

**Cause.** The ledger took a silent store for one that takes no parcels, so one sweep settled it for good.

**Fix.** A farm node's heartbeat names the stores that have synced its parcels. A silent store that was named in the last 15 s stays unswept, so a loss in another rack waits for it, and it cannot be switched off.

**Tests.** `unheard_test.go`.

**Not chosen.** Keeping writers off silent stores, since the beam must go on where control is the one cut off. Nor does an offer with one copy prove anything: a killed builder leaves those too.

**What went wrong.** A tester of the fix cut the farm off from control too, and two retires lost 4,176 events (`unheard_stores_and_farm.py`). So a silent store is now never reported as empty until every ID of every fill is claimed.

**Cost.** Under beam, a dead store cannot be retired, only written off. While a store is unheard, even a restart in another rack leaves `store_awaited` on, until the store is heard or written off.

Writes by farm nodes that control cannot hear either are [a later fix](an-unheard-farm-writes-to-an-unheard-store.md).
