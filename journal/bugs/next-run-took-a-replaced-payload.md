# The next run took a payload that had been replaced

A payload was given for all of run 1, and later replaced for each of its five blocks. Run 2 used the first payload, rejected all 226 of its signal events, and counted as good.

**Found by** the tester of the releases.

**Cause.** The first payload kept the range `5-end`, and the search for the previous payload took that for the nearest earlier block.

**Fix.** Only blocks that exist pass a payload on. The search also follows the order of the fills, since a late run has a higher number than fills that came after it. One function, `rangeFor`, now gives a block its payloads, and trials, leases, commits and listings all ask it.

**Test.** `TestTheNextRunDoesNotTakeAReplacedPayload`. `TestEachBlockGetsTheMenuAndPayloadsThatTheCommandsSay` compares the ledger with a small model, over 100 seeded sequences of commands, leases, commits and changes of leader.

**Cost.** None.

The plain rule would have caused a new bug. A payload for a whole run that comes during the run's last block gets only blocks that never exist, and the next run would have gone back to the payload before it. Such a range now says in its `cause` that it came too late for the block before, and is passed on (`TestAPayloadThatWasTooLateForARunsLastBlockStillReachesTheNextRun`).
