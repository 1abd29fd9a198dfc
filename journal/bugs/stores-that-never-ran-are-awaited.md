# Stores that had never run kept a run from ending

Two stores in two racks were added to the site file, and control restarted before their machines were up. `run stop` did not return, and there was no all-clear.

**Found by** the third tester of the operator's tools, with `new_stores_block_control.py`. An [earlier fix](new-entries-hold-up-control.md) freed reading and stage two.

**Cause.** Writers were told of every listed store, so one that control had never heard could have had parcels.

**Fix.** Writers are told of a store that was listed later only once it has called. Until then it holds nothing, and nothing waits for it. The ledger's head records which stores the site began with (`first_stores`),
since those, like all that an earlier release listed, may have been written to. A store that `recover --lose-data` went on without is still awaited.

**Tests.** `TestStoresThatHaveNeverRunDoNotHoldUpTheAllClear`, which was expected to fail, and `TestWritersAreToldOfANewStoreOnlyOnceItHasCalled`.

**Cost.** A new store takes no writes until control has heard it. Stores that are already listed and not started at the upgrade are awaited as before.
