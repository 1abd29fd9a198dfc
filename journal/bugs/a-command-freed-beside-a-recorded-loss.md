# `transfer --free` freed beside a lost only copy that control had on record

With `destination_lost_files` on for a spoiled only copy, the command freed 40 blocks into that destination.

**Found by** the tester of the connectors, in a trial of the first fix.

**Cause.** The ledger checked its recorded losses only for movers.

**Fix.** It refuses every caller who frees into such a destination. It compares URLs without following links, and a loss that only a command has found is still not recorded.

**Test.** `TestALostOnlyCopyCountsFromAnyTurnAndOnlyAReadBackEndsIt`.

**Cost.** An operator who needs room must choose another destination, or raise `from_run`.
