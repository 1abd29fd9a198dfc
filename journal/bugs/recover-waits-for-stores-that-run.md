# `recover` waited for running stores, under numbers that no node had

In one stop, two racks each got a new store in the middle of the list, and control's disk was lost. The stores ran as store-4 and store-5, and `recover` waited for store-6 and store-7.

**Found by** the fourth tester of the operator's tools, with `recover_waits_for_stores_that_run.py`.

**Cause.** The empty ledger and the one from the mirror each numbered the new entries by themselves, and the stores' reports were looked up by number.

**Fix.** A recovery knows an empty disk by its address. So its report cannot stand for another store's either.

**Test.** `TestRecoveryKnowsEmptyDisksByTheirAddresses`.

**Cost.** None.
