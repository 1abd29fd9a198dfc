# Nobody fetched a former holder's backlog

A holder that rebooted beside a spare lost its spilled backlog, and 5,784 events were incomplete. A feeder that restarted and dialled a former holder cost the running holder's 1,480.

**Found by** the testers of the record and of the places. Both were known issues.

**Cause.** Builders fetch a readout's events from one machine, and the place moved while the backlog was on another.

**Fix.** The new holder [passes grants on to the old one](../a-backlog-on-a-former-holder.md), and the events wait while that is away. The wait of up to 10 s before a move is gone wherever that applies.

**Tests.** `TestAHolderThatRebootsBesideASpareIsAskedForItsBacklog`, `TestAPlaceThatFollowsARestartedFeederLeavesAShortBacklogOnRecord`, `TestAHolderFetchesWhatItLacksFromTheFormerHolder`, `TestTheWaitForAFormerHolderEnds` and `TestOnlyTheEventsOnAFormerHolderWaitForIt`. `TestANewLeaderThatHearsNoReadoutTakesTheHolderToHaveABacklog` replaces the test that such a leader waits for 10 s.

**Cost.** The blocks of a dead holder's backlog stay open until an operator, the next start or `write_off_after` gives it up.
