# Stores that were listed and not yet started held up control

With new entries in two racks, a new leader read nothing and ran no stage two until their machines came.

**Found by** the third tester of the operator's tools, with `new_stores_block_control.py`.

**Cause.** The check that the ledger is current waited for every store that was not recorded as silent, and only a current leader records that.

**Fix.** A ledger that has been in use treats an entry at which no store has ever run like a silent store: it gives it 5 s to call. `recover` still waits for it.

**Test.** `TestStoresThatHaveNeverRunDoNotHoldUpALeader`.

**Cost.** A ledger from a backup does not wait longer for stores that were listed after it, just as it does not for those that joined after it.

The run's end and the all-clear waited for those stores until [a later fix](stores-that-never-ran-are-awaited.md).
