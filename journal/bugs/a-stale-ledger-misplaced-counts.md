# A stale ledger put counts into the run before

**Found by** the tester of the record. Control returned with a disk from before `run next`, and `recover` was given 5 s later. The first run's histogram then had 1,206 entries, of which 1,037 were of the second run's events.

**Cause.** The leader told the farm where the runs begin, and that this was final, although its ledger lacked the second run.

**Fix.** It tells that only once the stores have confirmed that no later ledger exists. The farm keeps its counts until then. The tester's script then found no entry in another run.

**Test.** `TestCountsWaitForALedgerThatIsKnownToBeCurrent`.

**Cost.** After an election, counts can arrive one report later.
