# A dead store's offer never ended

**Found by** the tester of the operator's tools.

**How it showed.** A store died just after it had offered a segment that no other store had at that length. Repair finished, but the store was never written off. After a routine restart in another rack, `run stop --drain` waited for it, and `node absent` demanded `--lose-data`.

**Cause.** The ledger settled an offer only when a store repeated it. A dead store repeats nothing, so its offer stayed open after rivals had won all its IDs, and a store with an open offer cannot be written off.

**Fix.** At each tick the ledger settles the offers that no live store has, by the same function. An offer that can still win something stays open.

**Test.** `TestADeadStoresOfferEndsOnceARivalHasWon`.

**Cost.** One pass over the open offers in each tick.
