# A readout's place left a backlog in its spill

With the farm down for 14 s, one reset of a feeder's connection moved the place to a former holder, and 1,430 events were incomplete. A restart of the holder did the same, and so did a spare that stood by while the holder was down for 2.5 s.

**Found by** the tester of the record: `place_follows_the_feeder_away_from_the_spill.py`.

**Cause.** Only `node move` asked whether the holder might have events. A feeder gives up what a readout has taken, so the spill had the only copy, and no builder fetches from a former holder.

**Fix.** A heartbeat says how much beam the readout's unreleased events span. One function, `checkLeaving`, answers for every move. A running holder is left only with a backlog of at most half of `readout_buffer`. A silent one is waited for as long as the beam that a move would lose, up to 10 s, unless a person asks for the move.

**What failed.** The first version still lost the backlog in a restart. The first guess was the bare heartbeat with which a process introduces itself, but that is sent only if site versions differ. The cause was that a spill which a restart finds has no beam times, so its backlog read as zero. The blocks' boundaries now date it.

**Rejected, on paper.** Never to leave a running holder during a fill would lose the beam whenever an operator points a feeder elsewhere. To move at once and give the place back later fails if the farm runs, since it builds the backlog as incomplete meanwhile.

**Tests.** `TestTheBacklogIsKnownAfterARestart`, `TestAPlaceDoesNotFollowAFeederAwayFromABacklog` and `TestASilentHolderIsWaitedForOnlyWhileThatMaySaveItsSpill`.

**Cost.** A holder that dies with a backlog longer than `readout_buffer` is replaced up to 10 s later, since control cannot tell it from one that restarts. Any other is replaced as quickly as before. A holder with the previous program reports no backlog, and is left as before.

**Under a new leader.** The tester of the places killed control's leader together with the holder, and about 3,290 events were incomplete (`backlog.py`). The backlog was only in the old leader's memory, and a holder that had never been heard counted as having none. All readouts release the same events, so a new leader now takes the longest backlog that the others first report, less its own time in office. If it hears none while a fill is open, it waits the whole 10 s. To wait that long in every case was rejected on paper, since a rack that died with no backlog would cost up to 10 s more of beam. The estimate includes the beam of the election, so a spare may wait that much longer. A site whose only readout dies with the leader pays the whole wait. The tests are `TestANewLeaderTakesAnUnheardHoldersBacklogFromTheOtherReadouts` and `TestANewLeaderThatHearsNoReadoutWaitsForTheHolderOfAnOpenFill`.

**Still open.** A running holder's short backlog is lost if the feeder restarts and dials a former holder, since that feeder cannot send it again (`feeder_restart.py`, 1,753 events; `TestAPlaceDoesNotFollowARestartedFeederAwayFromAShortBacklog`). No heartbeat says what a feeder can send again, and to wait for an empty backlog would hold up every feeder that can.

A holder that returns after the wait loses its backlog. To mend that, builders would have to fetch one readout's events from two machines.
