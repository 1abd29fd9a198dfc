# Two transfers both reported that they had freed a run

Two `transfer --free` ran at once to different places. Both printed that all was freed, while the ledger named one place for some blocks and the other for the rest. Deleting either copy left blocks unreadable.

**Found by** the testers of the readers and of the decisions. `followers_and_rivals.py` tries it.

**Cause.** Each destination has its own lock, and freeing a freed block again is how a run is moved.

**Fix.** At its end a transfer asks where the blocks that it freed are. If some are elsewhere it fails, names the place, and says to run one transfer again before deleting a copy.

**Test.** `TestATransferSaysIfAnotherHasFreedItsBlocksElsewhere`.

**Cost.** One more listing of the run's blocks.

**Not chosen.** Refusing the second in the ledger, which would need a lease on each run. No event is at risk: each transfer has read back its own copy of a block before it frees it.
