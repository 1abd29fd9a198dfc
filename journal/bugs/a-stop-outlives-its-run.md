# `run stop` crashed if a recovery lost its run while it waited

**Found by** the first tester of clients' records, by reading.

**Cause.** The command looked its run up by number in a list that `recover --lose-data` can shorten.

**Fix.** It fails, and says that control no longer knows the run. **Test.** `TestAStopSaysSoIfARecoveryHasLostItsRun`. **Cost.** None.
