# An empty ledger denied that a menu was stored

After control had lost its disks, and before `recover`, `menu off` said that no menu was in force. The API answered `not_found` for a stored menu, and `transfer status` showed nothing waiting.

**Found by** the tester of the record.

**Cause.** Control read the menu outside the calls that check whether the ledger is current.

**Fix.** A menu that is not found is looked up again with that check. `transfer status` fails with the alarm's words while the ledger is stale.

**Test.** `TestAStaleLedgerDoesNotDenyThatAMenuIsStored`.

**Cost.** None.
