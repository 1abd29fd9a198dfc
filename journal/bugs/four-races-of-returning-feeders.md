# Four races of feeders that return after a stop

**Found by** changes to the readout's timers, which gave the scripts in `harness/sim/refed_test.go` other delays. Each change failed on another seed. Without any change, two of those scripts then failed on 4 of 180 new seeds, so their own 60 had passed by luck.

| What happened | Cause | Fix |
|---|---|---|
| Seven events stayed dead or incomplete, although their feeders had sent them again | A readout's journal was slow, and its state file said first that the fill was fed again. After a restart it took the journal's old releases for new results, and the other readouts believed it | The state says so only once the journal has forgotten those releases, or has hung for 5 s |
| The events before a stop stayed dead or incomplete | Two readouts of three had saved the stop when all restarted. They gave up on their feeders after 30 s. The dispatcher took their marks for a sign that the boards were on, so the third waited, and the fill never ended unfed | A readout that has given up does not count as fed. The others are then also not asked from the stop's boundary, which they would take for the same sign |
| A damaged block that could be freed later awaited results | It closed before the fill's end had said which IDs are asked for again. Only incomplete verdicts waited for that | Dead time waits too |
| One readout took a block past the stop, whose events were all incomplete | A new process rewound its head twice. Releases came in between and moved the head ahead, so the feed never saw the stop's mark | The second rewind never moves the head ahead |

**Tests.** `TestAFillCountsAsFedAgainOnlyOnceTheJournalHasForgottenItsDeadTime`, `TestARewindIsDoneOnceAWriteThatBeganAfterItHasReturned`, `TestFeedersAreAskedAgainIfOnlySomeReadoutsHadReachedTheStop`, `TestABlockOfDeadTimeStaysOpenUntilItIsKnownWhetherFeedersMayFillIt` and `TestAskingAgainNeverMovesTheHeadOfARestartedReadoutAhead`.

**Cost.** While no readout has had a feeder since it restarted, a block with dead time stays open until the feeders return, the fill ends or an operator closes it.

## What was left

Four of the scripts were then played on 504 seeds, of which 420 were new. Four plays had dead time from before their fault, because the seed's one builder was too slow. One shows a fifth race, which has [since been fixed](../giving-up-together.md).

In it, a readout's journal is so slow that it still has the unfed end when the readout restarts once more. The new process opens the fill again, but its feeder never feeds it, so the tail's events are incomplete. We thought that the feeder was welcomed in the moment before, and was told that the fill had ended.
