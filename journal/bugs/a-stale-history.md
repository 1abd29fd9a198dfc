# A stale ledger's history listed a stop that never acted

Under `ledger_stale`, `run stop` was recorded and listed, and a recovery then took the entry back. `history` also left out confirmed commands.

**Found by** the tester of the record: `stale_history_lists_a_stop.py`.

**Cause.** A stop is recorded even when it cannot be confirmed, and that took in a stale ledger, which gives no orders. The history was the one answer that waited for nothing.

**Fix.** A stale ledger refuses a stop before it changes anything. The history waits for the mirrors, and is refused like the list of runs.

**Test.** `TestAStaleLedgerRecordsNoStopAndTellsNoHistory`.

**Cost.** `history` gives no answer while the ledger is stale or unchecked. Control's log has the same entries.
