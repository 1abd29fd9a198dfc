# The state of each bug since `52283076`

Testers listed the bugs of `52283076` in rows, each of which gathers the bugs that one rule should cure. A row's letter gives its kind: M for lost data or wrong physics, Y for losses at the site's limits, Z for a stop or an untrue answer, and O for checks that could not be trusted. A bug that was found later stands under the nearest row, or under "New". [An earlier table](state-of-the-bugs.md) has the bugs before these, under other letters.

- *Fixed* means that the test passes now. The linked entry has any further tests, and says what was rerun on real processes.
- *Fixed in part* means that a narrower case is left, which has an open line in the same row or is named in the entry.
- *Open* means that the bug is in [the known issues](../README.md#known-issues). Its test, if it has one, is an expected failure.
- *Limit* means that the linked argument has had a second reader. No code was tried for these.

[The last check](checks/the-rest-of-the-rows.md) says what was run on the final code.

| Row | Bug | State | Test | What the fix cost |
|---|---|---|---|---|
| M1 | [A lifecycle rule that had been removed still deleted freed events](bugs/a-removed-rule-still-deleted-freed-events.md) | Fixed | `TestACommandWritesAgainWhatARemovedRuleMayHaveStamped` | On a server that is not known, a file that is freed later than it was copied is usually uploaded and read back once more, and a bucket with versions keeps both uploads |
| M1 | [A lifecycle rule that was not understood passed for none](bugs/a-rule-in-another-dialect.md) | Fixed | `TestOnlyRulesThatAreUnderstoodAndCanBeBelievedAllowAnOnlyCopy` | A bucket whose server adds elements of its own to the rules gets no only copy, even if those are harmless. On servers that are not known, the keys must be allowed to read the rules |
| M1 | [An emptied list of lifecycle rules passed for none](bugs/an-emptied-list-of-rules-passed-for-none.md) | Fixed | `TestAnEmptiedListOfRulesIsNoEvidence` | A bucket in the state of the last row is sound, and is refused too until its configuration is deleted |
| M1 | [Each repeat of a request to free uploaded its files again](bugs/each-request-to-free-uploaded-everything-again.md) | Fixed | `TestARepeatedClaimWritesNoFileAgainUnlessARuleHasBeenSeen` | An idle mover asks for the bucket's rules once a second, except at Amazon, MinIO and Ceph. In return, a policy such as `free: 72h` no longer uploads most files twice |
| M1 | [`blocks/free` needed keys that write, with no step in the changelog](bugs/freeing-by-script-needed-keys-that-write.md) | Fixed | None, since only documents changed | None |
| M2 | [A masked readout's feeder ended the wait for all the others](bugs/a-masked-feeder-ended-the-wait.md) | Fixed | `TestAStoppedFillsReadoutsAreToldThatTheyAreAwaited` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [A readout with a new disk ended the wait for the feeders](bugs/a-new-disk-ended-the-wait.md) | Fixed | `TestAStopWaitsForTheFirstFeederUntilItIsOrderedNotTo` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [A restart just as the stop gave up shut a feeder out](bugs/a-restart-shut-a-feeder-out.md) | Fixed | `TestAnyNodeMayFailAsTheStopReturnsWithoutTheFeeders` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [Events that were held for feeders lost what rings had brought](bugs/a-ring-could-not-send-its-events-again.md) | Fixed | `TestEventsThatOnlySomeReadoutsHadSpilledAreBuiltWholeOnceTheFeedersReturn` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [A feeder that was still sending started the other feeders' 30 s](bugs/a-sending-feeder-started-the-others-clock.md) | Fixed | `TestFeedersThatReturnAfterTheStopHasReturnedCompleteTheRun` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [A start made dead time of events that had just returned](bugs/a-start-made-dead-time-of-returning-events.md) | Fixed | `TestTheNextStartFirstBuildsWhatHasReturned` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [A stop waited only 30 s for a readout's second feeder](bugs/a-stop-left-a-readouts-second-feeder.md) | Fixed | `TestAStopWaitsForAReadoutsSecondFeeder` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [A pause made a backlog pass for a full memory](bugs/a-pause-hid-a-backlog.md) | Fixed | `TestABufferHearsOfAPauseBeforeTheDispatcherHearsOfItsMemory` | As [the rule for a fill's end](one-rule-for-a-fills-end.md#what-it-costs) |
| M2 | [Neither a force nor the next start ended the wait for a dead readout](bugs/a-dead-readout-outlasted-a-force.md) | Fixed | `TestAForcedStopEndsTheWaitForADeadReadoutButNotForOneThatRestarts` | A force now spoils spilled events that would have been whole if the readout had come back later |
| M2 | [A mask after a stop missed the slices that were waiting](bugs/a-mask-missed-the-slices-in-flight.md) | Fixed | `TestAMaskCoversEveryEventThatAwaitedAFeederAfterAStop` | The slices in flight are begun again once, when such a wait begins |
| M2 | [A backlog that returned cost the next fill](bugs/a-returned-backlog-cost-the-next-fill.md) | Fixed | `TestASpilledBacklogIsBuiltAfterTheNextFillIfItWouldCostThatFill` | The start took 22 s. The backlog waits in single spills for a whole fill, and takes their disks' room beside the new fill's spill |
| M2 | [An outvoted readout held up the next fill](bugs/an-outvoted-readout-held-up-the-next-fill.md) | Fixed | `TestABacklogWaitsForTheNextFillEvenIfAReadoutIsOutvotedAtTheStop` | None. Below site version 4 the start still waits, since a readout of the previous release would drop its part |
| M2 | [A mask of the next fill spoiled a backlog that was left](bugs/a-later-mask-spoiled-a-left-backlog.md) | Fixed | `TestAMaskOfTheNextFillLeavesABacklogWaitingForItsReadout` | If the readout is dead for good, the backlog stays in the spills for that long, counted afresh by each new dispatcher |
| M2 | [The last release's export ended early while a stop awaited feeders](bugs/an-old-export-ended-while-feeders-were-awaited.md) | Fixed | `TestAnEarlierReaderIsNotToldThatARunHasEndedWhileItAwaitsFeeders` | None |
| M2 | [A readout that was killed just after an outage forgot it](bugs/a-restart-forgot-an-outage.md) | Fixed | `TestAnOutageIsSavedBeforeItsBlockCanBeGood` | After an outage, marks wait for two writes of the state file, or for one in each block if the feeder marks the gap in short steps. Any other mark costs one test of a flag |
| M2 | [A stop that had returned before `upgrade finish` was forgotten by the next leader](bugs/the-upgrade-did-not-store-a-returned-stop.md) | Fixed | `TestAStopThatReturnedAtSiteVersionThreeIsOnRecordOnceTheUpgradeIsFinished` | The finish writes one more record |
| M2 | [A step back of control's clock cut off a former holder's backlog](bugs/a-clock-step-cut-a-left-backlog.md) | Fixed | `TestALeftBacklogReachesAsFarAsTheBeamWhateverTheWallClockSays` | If the clock is in doubt, the record can name too many blocks. Events that the spare itself loses in those then wait for the former holder too |
| M2 | [A feeder stayed at a former holder](bugs/a-feeder-stayed-at-a-former-holder.md) | Fixed | `TestAReadoutThatControlRefusesSendsItsFeedersAway` | Such a reconnection takes about a second, as it does if the first address is dead. Each round of chores takes two more locks |
| M2 | [A former holder revived a fill that had ended](bugs/a-former-holder-revived-a-fill.md) | Fixed | `TestAReadoutThatLosesItsPlaceWhileItRunsOffersItsFillNoLonger` | None |
| M2 | [A former holder revived an ended fill](bugs/a-former-holder-revived-an-ended-fill.md) | Fixed | `TestAReadoutThatWasTurnedAwayOffersNoFillAfterAPowerCut` | The state file and the place each have a new field, and the second rule needs site version 4. A machine that was never refused still welcomes a feeder to the old fill until control is up |
| M2 | [A half-open feeder kept a place](bugs/a-half-open-feeder-kept-a-place.md) | Fixed | `TestAFeederWhoseMachineHasVanishedDoesNotCount` | One probe a second for each idle connection of a feeder |
| M2 | [A readout's place left a backlog in its spill](bugs/a-place-left-its-backlog.md) | Fixed | `TestTheBacklogIsKnownAfterARestart` | A holder that dies with a backlog longer than `readout_buffer` is replaced up to 10 s later, since control cannot tell it from one that restarts. Any other is replaced as quickly as before |
| M2 | [A place waited for a backlog that waited for the place](bugs/a-place-waited-for-a-backlog-that-waited-for-it.md) | Fixed | `TestNoSliceWaitsForAFeederWhileItsReadoutHoldsABacklog` | The slices in flight are recalled once when the marks stop |
| M2 | [A spare that stood by cost a rebooting holder the backlog of an ended fill](bugs/a-spare-lost-an-ended-fills-backlog.md) | Fixed | `TestAHolderThatRebootsBesideASpareIsAskedForTheBacklogOfAnEndedFill` | If the holder is dead, the backlog waits for `write_off_after` or for `node move` |
| M2 | [An uncabled spare's marks put 8 s of beam into one good block](bugs/a-spares-marks-crowd-a-block.md) | Fixed | `TestABlockThatASparesEmptyMarksHaveCrowdedIsNotGood` | The beam of such a turn is saved, but is in no good block. The vote looks at one more boundary for each block |
| M2 | [An uncabled spare that booted first kept the place](bugs/a-standby-spare-booted-first.md) | Fixed | `TestASpareThatStoodByOnlyBorrowsThePlaceAfterAPowerCut` | One write to the ledger for each spare. A machine that once stood by, and is later started on purpose, is treated as if it still did. A site at version 3 keeps the bug until its upgrade is finished |
| M2 | [A start gave up a backlog that a former holder was still sending](bugs/a-start-gave-up-a-backlog-on-a-slow-link.md) | Fixed | `TestAFailedProbeGivesUpNoBacklogThatIsStillBeingSent` | Giving up can take 5 s longer. A builder's later grants to the new holder wait behind a slow piece |
| M2 | [A site's only readout stayed on an uncabled spare](bugs/an-only-readout-stayed-on-an-uncabled-spare.md) | Fixed | `TestASitesOnlyReadoutFindsTheMachineWithTheCables` | Up to 10 s of beam, if it begins in the wrong machine's turn, and a line in the history for each turn. `node move` ends the turns. The place's record has a new field, from site version 4 on |
| M2 | [An uncabled spare kept a stopped fill from the holder that had its events](bugs/an-uncabled-spare-kept-a-stopped-fill.md) | Fixed | `TestAHolderThatReturnsAfterTheStopGetsItsPlaceBackFromAnUncabledSpare` | If the cables are moved after the stop and nobody confirms that, the next fill lacks that readout for about 2 s, or for 10 s if it is the only one |
| M2 | [Nobody fetched a former holder's backlog](bugs/nobody-fetched-a-former-holders-backlog.md) | Fixed | `TestAHolderThatRebootsBesideASpareIsAskedForItsBacklog` | The blocks of a dead holder's backlog stay open until an operator, the next start or `write_off_after` gives it up |
| M2 | [A spare cost a site's only readout the backlog of an ended fill](bugs/an-only-readouts-backlog-was-lost-to-a-spare.md) | Fixed | `TestASitesOnlyReadoutKeepsTheBacklogOfAnEndedFillBesideASpare` | If the old machine is dead, the backlog waits for `write_off_after` or for `node move`. Meanwhile the orders have about 50 bytes more for each of its blocks |
| M2 | [A holder that was only cut off lost its last events to a spare](bugs/a-cut-off-holders-spill-was-not-fetched.md) | Fixed | `TestAHolderThatMayOnlyBeCutOffIsAskedForWhatItHasSpilledSince` | A machine without power looks like one that is cut off |
| M2 | [A cut-off holder that kept its feeder lost all of its spill but two blocks](bugs/a-cut-off-holder-that-kept-its-feeder-lost-its-spill.md) | Fixed in part | `TestAHolderAsksForAllThatCameBeforeItsFeederDid` | A restarted spare does not know which IDs it had received |
| M2 | [A second cut in one fill lost the spare's spill](bugs/a-second-cut-in-a-fill-lost-the-spill.md) | Fixed in part | `TestEachHolderThatIsCutOffInAFillIsAskedWhenThePlaceGoesBackAndForth` | The second move has the same wait as the first |
| M2 | [Events that waited for a dead machine delayed every other readout's spare](bugs/waiting-events-delayed-another-spare.md) | Fixed | `TestABacklogThatWaitsForAnotherReadoutsMachineHoldsUpNoMove` | During such a wait, a holder that really has a long backlog and only restarts loses its place as promptly as one with none. With rings, that costs the beam of the takeover |
| M2 | [A dead, masked readout cost another the backlog of an ended fill](bugs/a-masked-readout-kept-a-backlog-from-a-spare.md) | Fixed | `TestTheBacklogOfAnEndedFillIsKeptBesideASpareIfTheOtherReadoutIsMasked` | If the old machine is dead, the backlog waits for `write_off_after` or for `node move`, as on a site with one readout |
| M2 | A second spare displaces the first holder's backlog, or does not ask a holder that is cut off | **Open** | `TestOpenBugASecondSpareDisplacesTheFirstHoldersBacklog`, `TestOpenBugASecondSpareDoesNotAskAHolderThatIsCutOff` |   |
| M2 | A feeder that goes back to a cut-off holder leaves a stretch that is not fetched | **Open** | `TestOpenBugAHolderDoesNotAskForASecondStretch` |   |
| M3 | [A driver's last events had no mark](bugs/a-drivers-last-events-had-no-mark.md) | Fixed | `TestBothLibrariesSendAndMarkADriversLastEvents` | None |
| M3 | [A feeder waited for a run that the site had finished](bugs/a-feeder-waited-for-a-finished-run.md) | Fixed | `TestServeReturnsIfItsLastRunWasFinishedWhileTheReadoutWasAway` | One message of 32 bytes for each held run, when a feeder connects again, and one more field in a readout's state file |
| M3 | [At a fill's end, a feeder was replaced by itself](bugs/a-feeder-was-replaced-by-itself.md) | Fixed | `TestAFeederIsNotWelcomedAgainToAFillThatIsBeingGivenUp` | None |
| M4 | [A move emptied summaries without `--force`](bugs/a-move-emptied-summaries.md) | Fixed | `TestAMoveIsJudgedByWhatTheSummariesWouldHold` | The trial decodes two summaries for each event. A move that changes a kept table of a rare line now needs `--accept-rare` |
| M4 | [A move was tried on the first blocks only](bugs/a-move-was-tried-on-the-first-blocks-only.md) | Fixed | `TestAMoveIsTriedWithEachPayloadOfTheBacklog` | The trial takes up to 10,000 events for each set of payloads. With 16 sets and 24,000 events it took 3.9 s on two cores, where the old trial took 1.5 s |
| M4 | [A move was tried with the wrong payload](bugs/a-move-was-tried-with-the-wrong-payload.md) | Fixed | `TestAMoveIsTriedWithThePayloadThatEachBlockWouldGet` | Three more calls to control for each sample, and the algorithms are set up once for each payload in it |
| M4 | A harmless move of a rare line can be refused | **Open** | `TestBorrowedEventsCanRefuseAHarmlessMoveOfARareLine` |   |
| M5 | [A readout's restart spoiled events that were spilled long before](bugs/a-restart-spoiled-the-old-spill.md) | Fixed | `TestSpilledEventsWaitForASkippedReadoutWhileThatLosesNothing` | With full spills, a stop now waits until a dead readout is back, masked or recorded as absent, as it already did with emptier ones |
| M6 | [Histograms were charged only for their entries](bugs/histograms-were-charged-only-for-their-entries.md) | Fixed | `TestHistogramsAreChargedForTheRowsThatTheyTest` | Such a menu's histograms now see about nine events a second for each worker, and `eligible` shows what they have missed. One histogram with the board on an axis sees them all |
| M6 | [Large summaries took a gigabyte of a farm node's memory](bugs/summaries-took-a-gigabyte.md) | Fixed | `TestAHotStreamIsJudgedInBoundedMemory` | A task whose events average over 256 KB reads up to 16 MiB in vain for each halving of its window, which happens at most six times unless the sizes change |
| M6 | [A dead board turned a stream of summaries into whole events](bugs/a-dead-board-made-summaries-whole.md) | Fixed. An event on which a line's own algorithm fails stays whole, as promised | `TestAKeptTableThatFailsWithoutABoardQuarantinesNoWholeEvent` | The other boards' fragments of such events are gone, as they are for the stream's other events. The `audit` of `52283076` takes such a summary for a violation |
| M7 | [Every run in the list repeated the detector's parts](bugs/every-run-repeated-the-parts.md) | Fixed | `TestRepliesDoNotRepeatThePartsForEveryRun` | One more key in a reply, `as_before`. Control now calls a JSON library that the program already had as an indirect dependency |
| M7 | [Saved histograms filled control's memory](bugs/saved-histograms-filled-controls-memory.md) | Fixed | `TestASaveWritesNeitherEarlierFormsNorEachCopyOfSharedEdges` | A new format, with one key for each page. A site at version 3 has the bug until its upgrade is finished |
| M7 | [A backlog of many runs killed control's leader](bugs/a-backlog-of-many-runs-killed-controls-leader.md) | Fixed, but not shown for many runs that each fill most bins | `TestABacklogOfManyRunsTakesMemoryByItsCountsAndNotItsBins` | A save or a query decodes the listed entries again, which is at most two bytes for each cell. That was not timed. A malformed entry is not logged while it is listed |
| M8 | [A long block hid lost samples](bugs/a-long-block-hid-lost-samples.md) | Fixed | `TestSamplesThatAreLostWithinALongBlockLeaveItUnchecked` | A block's samples are in memory alone until it has ended. So a long block stays unchecked if every farm node and then the leader die within it, where it used to pass unseen |
| M8 | [A mostly dead detector was good](bugs/a-mostly-dead-detector-was-good.md) | Fixed | `TestBoardsThatAreDeadFromTheStartAreNeverGoodHoweverMany` | An unmasked board that never has a hit now spoils the good list in a sparse detector too, as the manual always said. With 100 such boards the search takes 3 ms of one core for each second of beam |
| M8 | [A revised block was good without a check](bugs/a-revised-block-was-good-unchecked.md) | Fixed | `TestABlockThatGainsEventsIsUncheckedUntilTheyAreRead` | The run's later blocks are unchecked too, for the second or two that the second reading takes. Filing waits about as long |
| M8 | [A sparse board passed in a backlog](bugs/a-sparse-board-passed-in-a-backlog.md) | Fixed | `TestASparseBoardThatSticksInABacklogIsFoundAsInLiveBeam` | The design has the times. A record has up to two more counts for each board that is at rest |
| M8 | [A stuck board passed in a backlog](bugs/a-stuck-board-passed-in-a-backlog.md) | Fixed | `TestABoardThatSticksInABacklogSpoilsItsBlocksAndNoOthers` | A backlog's sampling now grows with its length, by about 2 ms of one core for each second of beam on each node that builds a part of that second |
| M8 | [A stuck board passed in a beam of trains](bugs/a-stuck-board-passed-in-trains.md) | Fixed | `TestAStuckBoardIsFlaggedHoweverTheFarmGetsTheBeam` | A node of a wide farm now takes its full 40 samples a second, which is about 2 ms of one core |
| M8 | [A stuck board passed on a wide farm](bugs/a-stuck-board-passed-on-a-wide-farm.md) | Fixed | `TestAStuckBoardIsFlaggedHoweverTheFarmGetsTheBeam` | A record with checksums has four bytes for each board. The alarm `board_stuck` still uses each node's own comparisons, so on such a site it can miss a standstill that the flags and the history have |
| M8 | [A stuck board passed when it was fetched last](bugs/a-stuck-board-passed-when-fetched-last.md) | Fixed | `TestSamplesVouchOnlyForTheBoardsThatTheyCompare` | A site has 10 to 15 landmarks a second, where it had ten. For about a second after a pause in the beam, a slice can have 12 |
| M8 | [A stuck board passed with older farm nodes](bugs/a-stuck-board-passed-with-older-farm-nodes.md) | Fixed | `TestSamplesVouchOnlyForTheBoardsThatTheyCompare` | Until the farm is upgraded, a backlog, a thin beam or a beam in trains can leave sound blocks unchecked |
| M8 | [A few noise hits put a dead board back on the good list](bugs/noise-hits-cleared-a-dead-board.md) | Fixed | `TestAFewNoiseHitsDoNotMakeADeadBoardAQuietOne` | A board that comes back with a fiftieth of its hits is flagged for 15 blocks in that test, where it was flagged for 3 |
| M8 | [The alarm missed a stuck board on a wide farm](bugs/the-alarm-missed-a-stuck-board-on-a-wide-farm.md) | Fixed | `TestTheAlarmNamesAStuckBoardOnAWideFarmWithThinBeam` | In the middle of an upgrade, a leader with the previous program gets no comparisons for its alarm from a new farm node that has fewer than four events a second |
| M8 | A block stays unchecked if the whole farm and the leader die before it is read | **Open** | `TestABlockIsCheckedThoughTheFarmAndTheLeaderDieBeforeItIsRead` |   |
| M9 | [A copy passed for up to date without its flags](bugs/a-copy-passed-for-up-to-date-without-its-flags.md) | Fixed | `TestAFlagIsWorkWhileItsRunWaitsForStageTwo` | The notice has changed. A flag makes a mover resume a waiting run, which checks the size of each of its files |
| M9 | [An earlier program stripped a manifest's flags](bugs/an-earlier-program-stripped-a-manifests-flags.md) | Fixed | `TestEarlierProgramsCannotWriteAManifestBackOnceTheUpgradeIsFinished` | Earlier programs can read such a copy, but can no longer check or resume it. The key cannot be written before `upgrade finish`, since a mover of `52283076` must still be able to take over |
| M9 | [An exported record hid bad boards](bugs/an-exported-record-hid-bad-boards.md) | Fixed | `TestAFilesRecordNamesItsBlocksBadBoards` | None recorded |
| M9 | [Earlier runs were checked only for their blocks' files](bugs/earlier-runs-were-checked-only-for-their-blocks.md) | Fixed | `TestAManifestThatHasGoneBackToEarlierFlagsIsALoss` | A batch makes up to three more requests at each destination. As with a block's file, such a loss is found only while the site frees blocks, and a changed file only when its run's turn comes |
| M10 | [The recipe gave a yield from an export that lacked the line's events](bugs/a-yield-from-the-wrong-export.md) | Fixed | `TestTheRecipeGivesTheTrueYieldOrARefusal` | `lumi --line` lists the blocks once more. A folder in which one of several exports is partial no longer passes without `--line` or `--stream` |
| M10 | [Tables had columns that were false because nothing was kept for them](bugs/tables-had-false-columns.md) | Fixed | `TestATableThatARowsSummaryLacksIsMarkedAsFailed` | A script that takes any `failed_ALGORITHM` for a fault now also sees it in the rows of menus without that algorithm |
| M10 | [A doubled block passed the check of exports, and a debug event had the wrong weight](bugs/a-doubled-block-and-a-debug-events-weight.md) | Fixed | `TestABlockThatIsInTwoFilesDoesNotPass` | None |
| M10 | [`menu try` weighed a sample of several streams wrongly](bugs/a-sample-of-several-streams.md) | Fixed | `TestAnEventOfSeveralStreamsCountsOnceWithTheWeightOfAll` | The front of every file is read before the first event, however small the limit |
| M10 | [Two streams in one folder counted an event twice](bugs/two-streams-counted-an-event-twice.md) | Fixed | `TestFileOfBlindEventsIsUnbiased` | A set of the sample's IDs, which the sample's limit bounds |
| M11 | [A replaced signal file was ignored, mixed in, and blamed on the stores](bugs/a-replaced-signal-file.md) | Fixed | `TestARunRecordsTheSignalFilesThatItStartsWith` | Control's nodes need the files, and the leader reads them at each start. The first fill after a replacement begins while the boards simulate their library again |
| M11 | [A fill started with a signal file that no board could play](bugs/a-fill-started-with-an-unplayable-signal-file.md) | Fixed in part | `TestNoRunStartsWithASignalFileThatNoBoardCanPlay` | Each start on such a site parses the files once more. A bad copy on the operator's own machine refuses the start too, until it is mended or removed |
| M11 | A fill can start with a signal file that the boards cannot play | **Open** | `TestOpenBugAFillStartsWithASignalFileThatNoBoardCanPlay` |   |
| M12 | [A feeder that lagged behind its readout's others lost its fragments](bugs/a-lagging-feeder-lost-its-fragments.md) | **Open.** Its cure was undone | `TestALaggingFeederIsWaitedForWhileTheSpillHasRoom` |   |
| M12 | [Four faults of setting packets aside](bugs/four-faults-of-setting-packets-aside.md) | Gone with that cure | None |   |
| M12 | [A revoked user read the menus and notes](bugs/a-revoked-user-read-the-menus.md) | Fixed in part | `TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList` | Sound users cannot read them in that state either. It needs a new leader, silent stores in two racks, and no store whose list was confirmed in the last 30 s |
| M12 | [A revoked user read the history through the trends](bugs/a-revoked-user-read-the-trends-history.md) | Fixed | `TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList` | Sound users cannot see those in that state either |
| M12 | [A release that did not fit in memory was accepted](bugs/a-release-that-did-not-fit-was-accepted.md) | Fixed in part | `TestANewReleaseIsRefusedIfAFarmNodeCannotHoldIt` | A heartbeat has one more number. Two releases that fit only alone can replace each other only between fills, and a backlog cannot move from one to the other without more memory |
| M12 | A revoked user can see the status | **Open** | `TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList` |   |
| M12 | A node can run a release that it cannot hold | **Open** | `TestOpenBugAReleaseThatDoesNotFitInMemoryIsUsedUnwatched` |   |
| M12 | [Changed code decides the backlog of a menu of `f2fe9f4`](checks/limits-and-excuses.md#limits-for-which-a-cure-was-proposed) | Limit | None |   |
| M12 | [A backup of control looks current](checks/limits-and-excuses.md#limits-for-which-a-cure-was-proposed) | Limit | None |   |
| M12 | [A run's number is not given back, and a block that was decided again needs another destination](checks/limits-and-excuses.md#limits-for-which-a-cure-was-proposed) | Limit in part, and otherwise a choice | None |   |
| M12 | [A late stop leaves an incomplete tail](checks/limits-and-excuses.md#limits-for-which-a-cure-was-proposed) | Limit | `TestTheTailOfALateStopIsWhole` |   |
| M12 | [A lone readout's corrected counter is refused, and an event of over 8 MiB is dead time](checks/limits-and-excuses.md#limits-for-which-a-cure-was-proposed) | Limit in part, and otherwise a choice | `TestALoneReadoutTakesEventsAgainOnceItsCounterIsCorrected` |   |
| M13 | [An old folder under a mount point took data while control was down](bugs/an-old-folder-took-data-while-control-was-down.md) | Fixed | `TestAStoreThatRestartsWhileControlIsDownTakesDataOnlyIfItCanProveItsDisk` | A store with read-only credentials and no `KESTREL_NOTES` takes no data between its restart and control's return. A store's call to control has one more field, which the previous program ignores |
| M13 | [A missing note counted as proof of a disk](bugs/a-missing-note-counted-as-proof.md) | Fixed | `TestAnOldFolderHasNoProofWhateverBecomesOfTheNotes` | A store that is not a whole disk takes no data until control has accepted it, at its first start with this program and whenever its notes have been lost |
| M13 | [A new address turned off the guards against an old folder](bugs/a-new-address-turned-off-the-guards-of-a-disk.md) | Fixed | `TestAPlacesNotesFollowItsMachinesAddress` | A store whose files are copied to the same path on another machine is treated like one that stayed. If the mounts differ there, control may ask for `KESTREL_NOTES`, or for the note to be removed |
| M13 | [An old folder kept its proof](bugs/an-old-folder-kept-its-proof.md) | Fixed in part | `TestAnOldFolderHasNoProofThoughTheNotesAreSetBack` | The note has one more key, which the previous program ignores. A sound store whose notes have been copied or restored waits for control once |
| M13 | [A sound store was refused over its notes](bugs/a-sound-store-was-refused-over-its-notes.md) | Fixed | `TestARemovedNoteCountsThoughTheStoreMustChangeItsNumber` | One more key in a store's note |
| M13 | [A store noted its ordinary folder as a mounted disk](bugs/a-folder-was-noted-as-a-mounted-disk.md) | Fixed | `TestAPathKeepsItsMountWhileItsFolderIsBeingMade` | None |
| M13 | An old folder keeps a proof that the disk has hidden | **Open** | `TestOpenBugAnOldFolderKeepsAProofThatTheDiskHasHidden` |   |
| Y1 | [A stop never ended, because parcels outlasted their segments](bugs/parcels-outlasted-their-segments.md) | Fixed | `TestParcelsThatOutlastTheirSegmentsAreConfirmed` | While parcels take over a second, each has a segment of its own. A large spilled slice on a builder that cannot reach the stores is hedged later than before. No format or message has changed |
| Y2 | [A noisy board kept the ladder down](bugs/a-noisy-board-kept-the-ladder-down.md) | Fixed | `TestANoisyBoardHasNoDeadTimeOnceTheLadderIsClimbed` | The level swings between the top and the lowest that carries the beam, so more is shed than is needed |
| Y2 | [A noisy board lost beam at first](bugs/a-noisy-board-lost-beam-at-first.md) | Fixed in the rig. One real run still lost 59 events | `TestABoardThatTurnsNoisyCausesNoDeadTime` | A short ring meets the top level sooner. In the test's first 3 s, 2.4 s of the low-priority stream are dropped in place of 1.5 |
| Y2 | [A narrow readout port had dead time again and again](bugs/a-narrow-port-had-dead-time-again-and-again.md) | Fixed | `TestSlicesInTwoStepsNameTheSlowReadouts` | A block with early prescales can now list `boards_fetched_last`. Those boards are no witness and are not sampled for as long as their readout is slow, though whole events still show them |
| Y2 | [A small spill overflowed before the ladder was climbed](bugs/a-small-spill-overflowed.md) | Fixed | `TestASpillThatEndsRaisesTheFloorOnlyUnderASteepShortage` | A steep shortage takes the top level for about a second as the spill ends |
| Y2 | [A large site took no slices back](bugs/a-large-site-took-no-slices-back.md) | Fixed in part | `TestStarvedMachines` | Each such recall fetches about half a second of beam again |
| Y2 | [Narrow farm ports were given slices twice](bugs/narrow-farm-ports-were-given-slices-twice.md) | Fixed in part | `TestNarrowFarmPortsCauseNoDeadTime` | None was seen. The rejected designs are in the commit "Try designs for narrow ports at the farm and the stores, behind switches" |
| Y2 | [Narrow ports at the stores cost beam](bugs/narrow-ports-at-the-stores-cost-beam.md) | Fixed in part | `TestNarrowPortsAtTheStoresCauseNoDeadTime` | The sites with slow syncs drop a tenth more of the low-priority stream, and those with narrow ports 4% more |
| Y2 | [Narrow farm ports got large slices](bugs/narrow-farm-ports-got-large-slices.md) | Fixed in part | `TestNarrowFarmPortsCauseNoDeadTime` | A short farm of a small site gets more slices. At 15 Mbit/s, 33,831 events went unexamined, against 31,996 and the 1,630 that were dead. Sites with over 80 readouts are not affected |
| Y2 | Very narrow ports cause a spell of dead time | **Open** | `TestOpenBugFarmPortsThatBarelyCarryTheTopLevelCauseDeadTime` |   |
| Y2 | A starved readout of a large site causes dead time at first | **Open** | `TestOpenBugAStarvedReadoutOfALargeSiteCausesDeadTimeAtFirst` |   |
| Y2 | One machine sheds, or has dead time, if it loses cores near its top rate | **Open** | `TestOneMachineThatLosesACoreNearItsLimit` |   |
| Y3 | [A gap in the beam reset the buffer's prescales](bugs/a-gap-reset-the-buffers-prescales.md) | Fixed | `TestNeitherAGapInTheBeamNorANewDispatcherLowersTheBuffersLevel` | Prescales go on until an emptying buffer is back at its mark. While the buffer is over a quarter full, each builder asks about a dozen stores for their room with every heartbeat |
| Y3 | [The buffer ran full although early prescales would have held it](bugs/the-buffer-ran-full-behind-stage-one.md) | Fixed | `TestPrescalesActEarlyToGiveStageTwoTheTimeThatTheProtectedStreamsNeed` | The dispatcher cannot tell a starved stage two from one that is held. So on a busy farm, a long hold now has events partly built |
| Y4 | [A spilled backlog was poured into the buffer](bugs/a-backlog-was-poured-into-the-buffer.md) | Fixed in part | `TestSpilledEventsWaitForRoomInTheBuffer` | A backlog that does not fit drains at stage two's pace. It stays longer on the readouts' disks, and at first it held up the next fill |
| Y4 | [The prescales' mark ignored packing](bugs/the-prescales-mark-ignored-packing.md) | Fixed | `TestOnlyEventsThatAPrescaleCouldDropAreLeftOutOfTheProtectedBytes` | None recorded |
| Y4 | [Spilled events gave up waiting too soon](bugs/spilled-events-gave-up-waiting-too-soon.md) | Fixed | `TestSpilledEventsWaitWhileTheBufferFallsFromItsPeak` | None. A buffer that is not falling still ends the wait after 10 s |
| Y4 | [The wait of spilled events for room held up the next fill](bugs/the-wait-for-room-held-up-the-next-fill.md) | Fixed | `TestEventsThatAwaitRoomHoldUpNeitherTheStopNorTheNextStart` | A backlog that is left behind is built only once no fill is open. Until then its run is not done, its events are on one disk each, and it takes up room in the spills |
| Y4 | [Spilled events that waited left no room for a second outage](bugs/waiting-spilled-events-left-no-room-for-a-second-outage.md) | Fixed | `TestSpilledEventsWaitOnlyWhileMostOfTheSpillIsFree` | An outage that takes over a third of the spill brings prescales, as it did before the wait existed. The two promises conflict, and beam comes first |
| Y4 | [With no beam, a spilled backlog filled the buffer](bugs/a-backlog-filled-the-buffer-with-no-beam.md) | Fixed | `TestAfterTheStopNoClockEndsTheWaitForRoom` | The backlog has only the spills' copy for longer. A calibration job that waits for the whole run to be built would wait until `fallback_after` |
| Y4 | [A full buffer refused the next fill](bugs/a-full-buffer-refused-the-next-fill.md) | Fixed | `TestAFarmThatWaitsForRoomInTheBufferHoldsUpNoStart` | In that state a start does not notice a farm node that is unready for another reason. If nobody makes room, the fill has dead time once the spills are full, where all of it would have been missed |
| Y4 | An outage that takes over a third of the spill brings prescales | **Open** | `TestOpenBugAnOutageThatTakesMuchOfTheSpillBringsPrescales` |   |
| Y4 | Prescales act early while stage two is held, and a slower site keeps more in flight | **Open** | `TestOpenBugAHalfBusyFarmPrescalesEarlyWhileStageTwoIsHeld`, `TestOpenBugASiteThatComesBackSlowerKeepsMoreEventsInFlight` |   |
| Y4 | Shedding can outlast a short shortage | **Open** | `TestAShortage` |   |
| Y4 | Residence can pass 1 s with faulty boards on a crowded machine | **Open** | None. It is not traced |   |
| Y5 | [Chance waits named a sound readout](bugs/chance-waits-named-a-sound-readout.md) | Fixed | `TestNarrowFarmPortsAreNotBlamedOnSoundReadouts` | Where all of a few readouts are equally short, alarms name the role, or say that the cause is unknown. After a shortage at the farm, the farm is blamed for about 4 s more |
| Y5 | [An overload just after a readout's return was blamed on its boards](bugs/an-overload-after-a-return-was-blamed-on-boards.md) | Fixed | `TestARingThatFillsOnlyAfterItsReadoutsReturnIsDeadTime` | None. A ring that never gets so low is still judged by the clock |
| Y5 | [A short farm masked a sick board late, and its stop seemed to hang](bugs/a-short-farm-masked-a-sick-board-late.md) | Fixed | `TestAShortFarmBuildsAFewOfTheNewestEventsOnlyWhenItIsToLookAhead` | There are four more small slices a second, only while a board is sick and the farm is behind |
| Y5 | [A readout with first boards went unnamed](bugs/a-readout-with-first-boards-went-unnamed.md) | **Open.** Its cure was undone | `TestOpenBugTheMachineWithTheFirstBoardsIsNotNamedUnderEarlyPrescales` |   |
| Y5 | On starved cores, an alarm can be late | **Open** | None. It needs real starvation |   |
| Y6 | [A prescale that relieved nothing](bugs/a-prescale-that-relieved-nothing.md) | Fixed | `TestStarvedMachines` | If such a machine stays short of time for messages, its backlog reaches 65% of the memory once before prescales begin |
| Y6 | [A recovered readout stayed fetched last](bugs/a-recovered-readout-stayed-fetched-last.md) | Fixed | `TestStarvedMachines` | Slices of one moment now differ in which boards they fetch last. Under continual stalls most events are still partly built |
| Y6 | [A successor's backlog slowed its oldest slices](bugs/a-successors-backlog-slowed-its-oldest-slices.md) | Fixed | `TestTheDispatcherFails` | Up to 30 more calls a second to each readout, for 2 s at most after a change of dispatcher |
| Y6 | [Old slices waited for slow builders](bugs/old-slices-waited-for-slow-builders.md) | Fixed in part | `TestStarvedBuildersAfterAHandover` | The calm sites of the model waste as many bytes as before. The fan-in site with faults wastes 5% more, which is 19 ms of beam in 18 s at 85% of its top rate |
| Y6 | [A successor left builders idle, and hedged its own large slices](bugs/a-successor-left-builders-idle.md) | Fixed in part | `TestASuccessorThatEnlargesTinySlicesKeepsAsManyInFlight` | A hung builder is noticed as soon as before, but one that limps keeps a large slice for longer. The rejected designs are in the commit "Try designs for slow builders at a handover, behind switches" |
| Y6 | The brief's test has passed no fill on many machines, whose starved readouts cause shedding | **Open** | `TestCrowdedHosts`, `TestStarvedMachines` |   |
| Y6 | A starved builder takes residence past 1 s, and parks events unjudged | **Open** | `TestStarvedBuildersAfterAHandover`, `TestOpenBugAStarvedBuilderParksEventsUnjudged` |   |
| Y6 | Slow builders at a handover bring prescales to a farm with little to spare, or are left idle | **Open** | `TestOpenBugSlowBuildersAtAHandoverBringPrescalesToAFarmWithLittleToSpare`, `TestOpenBugASuccessorLeavesBuildersIdleThatHaveSlowedSinceQuickLargeSlices` |   |
| Z1 | [A failed look counted as a loss](bugs/a-failed-look-counted-as-a-loss.md) | Fixed | `TestOnlyEvidenceClearsASuspicion` | A suspicion takes two looks at the lock or mark and at most one reading of the manifest before control hears of it. Each attempt lists the marks once more |
| Z1 | [A hung mount or hook stopped other transfers](bugs/a-hung-mount-or-hook-stopped-other-transfers.md) | Fixed | `TestAFolderThatHangsDelaysAnotherOnlyOnce` | Calls of the hook can be interrupted and repeated while a backlog is copied. A second mount of the same folder is not recognised while it hangs |
| Z1 | [A woken mover gave the catalogue old checksums](bugs/a-woken-mover-gave-the-catalogue-old-checksums.md) | Fixed | `TestAMoverThatWakesWithoutTheTurnCallsNoHook` | No hook is called while control is down. A call that was already running can still arrive after that of a later revision, which its `revision` shows |
| Z1 | [A replaced first destination was not refilled](bugs/a-replaced-first-destination-was-not-refilled.md) | Fixed | `TestAReplacedFirstDestinationIsRefilledFromTheSecond` | None recorded |
| Z1 | [Freeing interrupted the mending of a manifest](bugs/freeing-interrupted-the-mending-of-a-manifest.md) | Fixed | `TestFindingADamagedManifestAgainDoesNotInterruptItsMending` | None recorded |
| Z1 | [A bare mount point got stray folders, and a whole run by command](bugs/a-bare-mount-point-got-files.md) | Fixed | `TestABareMountPointGetsNoFolderAndNoNote` | A command is refused at a path of the policy's that leads to other storage on its machine. Replaced storage needs `transfer trust URL` before a command can fill it, as it does for a mover |
| Z1 | [A hung mount held up the report of a loss](bugs/a-hung-mount-held-up-a-loss.md) | Fixed | `TestAMountThatHangsDoesNotHoldUpTheReportOfALoss` | Each look at a folder starts a goroutine. A mount that is away for a moment and then hangs for 15 s now needs `transfer trust` |
| Z1 | [A refill depended on one source](bugs/a-refill-depended-on-one-source.md) | Fixed | `TestAFirstDestinationWithANewURLIsFilledFromTheOthers` | One more request for each freed block that is copied, for the file's size |
| Z1 | While no mover runs, replaced storage cannot be trusted | **Open** | `TestOpenBugReplacedStorageCannotBeTrustedWhileNoMoverRuns` |   |
| Z2 | [A new store counted as a lost disk](bugs/a-new-store-counted-as-a-lost-disk.md) | Fixed | `TestAStoreThatIsAddedBesideOneFaultCastsNoDoubt` | A store's record has one more field, which changes twice in the life of a disk |
| Z2 | [A dead store's offer never ended](bugs/a-dead-stores-offer-never-ended.md) | Fixed | `TestADeadStoresOfferEndsOnceARivalHasWon` | One pass over the open offers in each tick |
| Z2 | [Lost commands went unannounced](bugs/lost-commands-went-unannounced.md) | Fixed | `TestCommitsThatMayBeLostAreAnnouncedUntilAnOperatorHasChecked` | Such a recovery needs that command even if there is no backlog. A site that had one under an earlier release, and never gave the command, gets the alarm after its upgrade |
| Z2 | [After a store had left, one more dead store held up the fill](bugs/a-departed-store-never-settled.md) | Fixed | `TestAfterAStoreHasLeftOneDeadStoreHoldsNothingUp` | A store's record has a new field, from site version 4 on |
| Z2 | [Racks that had left the site could keep control from electing a leader](bugs/racks-that-had-left-kept-control-from-leading.md) | Fixed | `TestRacksThatHaveLeftNeedNotVouch` | Ten bytes and one pass over the stores in each commit |
| Z3 | [Histograms counted events in another run](bugs/histograms-counted-in-another-run.md) | Fixed | `TestEveryBlockOfABacklogKeepsItsOwnCounts` | With control down, a node used to keep every count, perhaps in the wrong run. It now keeps 64 MiB of them, and after that only counts events as `eligible` |
| Z3 | [A new leader counted a report of histograms again](bugs/a-new-leader-counted-a-report-again.md) | Fixed | `TestANewLeaderCountsEachPartOfAReportOnce` | Each save has one more entry for each farm node. That is about 55 bytes at site version 3, and is compressed from version 4 on. A leader with the previous program drops the numbers |
| Z3 | [A farm node lost counts as it stopped and as it started](bugs/a-restarted-farm-lost-counts.md) | Fixed | `TestANodeReportsItsLastCountsAsItStops` | A node that has counts takes 2 s longer to stop if control is down |
| Z3 | [A value on a bin's edge could count one bin low](bugs/a-value-on-an-edge-fell-one-bin-low.md) | Fixed | `TestEvenBinsAgreeWithTheirPrintedEdges` | Placing a value takes 3.2 ns, against 2.4. Comparing every value with its nearest edge took 5.0 ns, and was dropped |
| Z3 | [A line's histogram had stage one's constants](bugs/a-lines-histogram-had-stage-ones-constants.md) | Fixed | `TestALinesHistogramHasStageTwosConstants` | Such a histogram sees fewer events. Computing its table while judging would let a hang there change a decision |
| Z3 | [A reference run's histograms were deleted](bugs/a-reference-run-was-deleted.md) | Fixed | `TestAReferenceIsKeptWhileItsHistogramHasNoCounts` | One small record more. A run is spared only once a menu that names it has counted an event |
| Z3 | [Edited histograms were misnamed or dropped](bugs/edited-histograms-were-misnamed-or-dropped.md) | Fixed | `TestTheFormOfTheLatestBlocksHasThePlainName` | A run can now have more than fits in one answer, so a query for over 4 million bins and edges is refused, and must name fewer histograms. At site version 3 the old bound holds, under the new order |
| Z3 | [An edit of a histogram dropped a backlog's counts](bugs/an-edit-dropped-a-backlogs-counts.md) | Fixed | `TestCountsThatWereUnderWayAtAnEditReachARunThatHadNone` | There is one search of the cache when a run first gets a form that is no longer declared |
| Z3 | [`menu show` printed a menu that was too long to switch to](bugs/a-shown-menu-was-too-long-to-switch-to.md) | Fixed | `TestSharedEdgesStaySharedInAShownMenu` | The shown anchors have other names than the file's |
| Z3 | [A late run divided a block's counts](bugs/a-late-run-divided-a-blocks-counts.md) | Fixed | `TestStageOnesCountsAreDividedWhereALateRunBegins` | The lists take up to 4 MiB of a node's 64. Adding up an event and reporting it takes 0.1 µs more with five entries, and 2.3 µs more with 200, on crowded cores |
| Z3 | [A new leader dropped the counts of an edited form](bugs/a-new-leader-dropped-an-edited-forms-counts.md) | Fixed | `TestANewLeaderTakesCountsThatWereUnderWayAtAnEdit` | The record is larger, and has one more key in site version 4. A site at version 3 has no such record, so it can still lose those counts until its upgrade is finished |
| Z3 | [A stale ledger put counts into the run before](bugs/a-stale-ledger-misplaced-counts.md) | Fixed in part | `TestCountsWaitForALedgerThatIsKnownToBeCurrent` | After an election, counts can arrive one report later |
| Z3 | [`menu show` lacked the constants of an edited histogram](bugs/a-shown-menu-lacked-a-histograms-constants.md) | Fixed | `TestAShownMenuHasTheConstantsOfItsPresentHistograms` | `menu show` parses an edited menu twice more, and writes its short aliases out |
| Z3 | An old disk beside silent racks can misplace counts | **Open** | None. It is known from reading |   |
| Z4 | [A backlog's histograms raised no alarm](bugs/a-backlogs-histograms-raised-no-alarm.md) | Fixed | `TestAChangeInABacklogIsShownBetweenFillsAndBesideASoundRun` | One more record in the logbook, from site version 4 on. Before that, a new leader learns a backlog's usual counts afresh |
| Z4 | [A burst in a backlog raised an alarm](bugs/a-burst-in-a-backlog-raised-an-alarm.md) | Fixed | `TestABurstInABacklogThatArrivesAtOnceRaisesNothing` | A change that only adds entries, or takes few away, is missed again if the whole backlog arrives within three periods, as it was in `52283076`. That was cured later |
| Z4 | [A quiet board's early fault became usual](bugs/a-quiet-boards-early-fault-became-usual.md) | Fixed in part | `TestAFaultIsNamedThoughFewSoundEntriesCameBeforeIt` | The comparison with the first counts is less wary of a train of busy events among them. That raised no false alarm in the trial, whose luminosity was steady |
| Z4 | [A fast backlog hid a hot channel](bugs/a-fast-backlog-hid-a-hot-channel.md) | Fixed | `TestFurtherEntriesThatLastAreShownInABacklogThatArrivesAtOnce` | With such an alarm, a report has a part for each block of stage two, up to 16, where it had one. That was not timed on a wide farm |
| Z4 | [A backlog's usual counts were not handed on](bugs/a-backlogs-usual-counts-were-not-handed-on.md) | Fixed | `TestWhatABacklogHasShownToBeUsualCountsInTheNextFill` | One copy of a histogram's usual counts at the start of a run |
| Z4 | [A backlog's meant change alarmed again](bugs/a-backlogs-meant-change-alarmed-again.md) | Fixed | `TestAChangeInABacklogThatIsCalledUsualIsUsualForTheBeamToo` | None was found |
| Z4 | [A move raised a false `histogram_changed`](bugs/a-move-raised-a-false-histogram-alarm.md) | Fixed | `TestAMoveToOtherConstantsRaisesNoAlarmAndIsStillWatched` | A true change under a moved menu stands for ten minutes, as in any backlog. Counts are set aside only if their own menu also gives the histogram an alarm |
| Z4 | [A lagging stage two misled the alarms of contents](bugs/a-lagging-stage-two-misled-the-contents-alarms.md) | Fixed | `TestAChangeIsDatedByItsOwnBlocksWhileStageTwoLags` | One late task of an old block makes the date early. Stage two's histograms watch an unmasked board again up to 5 s later |
| Z4 | [Clumps and short runs mislead the alarm of contents](bugs/clumps-and-short-runs-mislead-the-contents-alarm.md) | **Open** | `TestOpenBugRowsThatComeInClumpsRaiseAFalseAlarm`, `TestOpenBugShortRunsHideAChangeOfASparseHistogram` |   |
| Z4 | [A reference that does not match is ignored](bugs/an-unmatched-reference-is-ignored.md) | **Open** | `TestOpenBugAReferenceThatDoesNotMatchIsIgnored` |   |
| Z4 | [A move left a once-masked board unwatched](bugs/a-move-left-a-once-masked-board-unwatched.md) | Fixed | `TestABoardIsWatchedAgainAfterItsMaskUnderAMovedMenu` | None was found. The backlog of a run that has ended still leaves out every board that the run ever masked, as it did before |
| Z4 | [A stuck board raised `board_changed` after it had recovered](bugs/a-stuck-board-raised-board-changed-after-it-recovered.md) | Fixed in part | `TestABoardThatWasStuckIsLeftOutOfThoseBlocks` | The notes hold the latest 1,024 changes, and are not stored. So a board that was stuck under an earlier leader is still named when a backlog reaches those blocks. Its data there did change |
| Z4 | [The rest of a run undid a change that was called usual](bugs/the-rest-of-a-run-undid-a-change-that-was-called-usual.md) | Fixed | `TestTheRestOfARunDoesNotUndoAChangeThatWasCalledUsual` | Older backlogs that are still draining learn the row afresh too, and lose any finding in it |
| Z4 | [A new leader learnt a fault as usual](bugs/a-new-leader-learnt-a-fault-as-usual.md) | Fixed | `TestANewLeaderDoesNotLearnAFaultThatBeganInItsAbsence` | A change that begins and ends while control is down may go unseen, as the manual says |
| Z4 | [A restart of control misled the alarms of contents](bugs/a-restart-of-control-misled-the-contents-alarms.md) | Fixed in part | `TestAChangeThatWasCalledUsualStaysSoInABacklogUnderANewLeader` | The record is stored every 4 s while histograms get their first counts |
| Z4 | A fault among a quiet board's first entries becomes usual | **Open** | `TestOpenBugAFaultAmongABoardsFirstEntriesBecomesUsual` |   |
| Z4 | A board that was stuck under an earlier leader can raise `board_changed` | **Open** | None. It is known from reading |   |
| Z4 | A fault that begins while control is away can go unnamed after `run next` or a move | **Open** | None. Only real processes show it |   |
| Z5 | [The control room's history misled](bugs/the-control-rooms-history-misled.md) | Fixed | `TestARunOfStuckBoardsStandsOut` | One more key in a fill's figures, and more records when several boards fail in turn |
| Z5 | [A fallback named blocks with nothing to judge](bugs/a-fallback-named-blocks-with-nothing-to-judge.md) | Fixed | `TestOnlyBlocksWithADecisionAreSaidToHaveFallenBack` | Blocks that fall back with empty ones between them have a range each. The alarm names the latest range, and `conditions list` has them all |
| Z5 | [A loss while control was away named no board](bugs/a-loss-while-control-was-away-named-no-board.md) | Fixed | `TestALossWhileControlIsAwayNamesItsBoard` | One more tally in the heartbeat of a node that finds incomplete events. During an upgrade, farm nodes with the previous program do not send it, so the notice may name no board. The live alarm is unchanged |
| Z5 | [A stop took a loss out of the banner](bugs/a-stop-took-a-loss-out-of-the-banner.md) | Fixed | `TestAStopDuringAReadoutsOutageKeepsTheLossInTheBanner` | None was found |
| Z5 | [The history followed a clock that was set back](bugs/the-history-followed-a-clock-that-was-set-back.md) | Fixed | `TestTheHistoryKeepsItsOrderAfterAStepBackOfControlsClock` | None recorded |
| Z6 | [A stopped site of an earlier release did not open](bugs/a-stopped-site-did-not-open.md) | Fixed | `TestWhatEachReleaseStoredOpensWhole` | The first start of such a site takes about 6 s longer |
| Z6 | [ROOT refused to compare an exported histogram with one of the same bins](bugs/root-refused-to-compare-even-bins.md) | Fixed | `TestOnlyAnUnevenAxisListsItsEdges` | None |
| Z6 | [An old reader blamed a sound menu](bugs/old-readers-blamed-the-menu.md) | Fixed | `TestAProgramThatIsTooOldForAMenuIsToldSo` | None. The old `audit` still calls a sheet with summaries a violation, although its text says that only a newer version can read it. That is the old program's own wording |
| Z6 | [Two ordinary spellings were mishandled](bugs/two-ordinary-spellings.md) | Fixed | `TestAnswersSpellALineAsExportsDo` | A script that reads such a column of the answers must use the new name |
| Z6 | [A recovery raised a running site of an outgrown version](bugs/a-recovery-raised-a-running-site.md) | Fixed | `TestARecoverySaysFromWhichVersionItWouldRaiseTheSite` | The recovery of an outgrown site takes 3 s longer |
| Z7 | [A mover's memory grows with its run](bugs/a-movers-memory-grows-with-its-run.md) | **Open** | `TestOpenBugATransferHoldsAnEntryForEveryBlockOfItsRun` |   |
| Z7 | [An export of large summaries took gigabytes](bugs/large-summaries-took-gigabytes.md) | Fixed | `TestAWindowOfLargeRecordsIsCutByItsBytes` | A joined export of large summaries writes them twice, and needs room for the blocks that wait. Rows of over 8 KB get more row groups than before, with the same values |
| Z7 | [Payloads stay in control's memory](bugs/payloads-stay-in-controls-memory.md) | **Open** | `TestOpenBugPayloadsThatAreOutOfUseStayInMemory` |   |
| Z7 | Control's memory grows with menus, and the orders with switches under a backlog | **Open** | `TestOpenBugMenusThatAreOutOfUseStayInMemory`, `TestOpenBugTheOrdersListEverySwitchSinceTheOldestOpenBlock` |   |
| Z8 | [All control nodes seemed damaged after a power cut](bugs/control-seemed-damaged-after-a-power-cut.md) | Likely the checker's fault, and not proved | `TestAPowerCutFailsIfTheDiskStaysShutDown` | None |
| Z8 | [A backlog did not clear on crowded cores](bugs/a-backlog-did-not-clear-on-crowded-cores.md) | No bug. The site lacked processor time | None |   |
| Z8 | [A release of 1 GiB seemed never to be set up](bugs/a-large-release-seemed-never-to-be-set-up.md) | **Open.** It is slow, and does not hang | `TestOpenBugALargeReleaseIsSlowToReachABusyFarm` |   |
| Z9 | [The manual contradicted itself](bugs/the-manual-contradicted-itself.md) | Fixed | None of its own | None |
| O1 | [Timers that were already due crashed the race detector](bugs/due-timers-crashed-the-race-detector.md) | Fixed | `TestWaitsThatAreOverAlreadyEndAtOnce` | None |
| O2 | [A limping node was named late, so the crew's test failed by chance](bugs/a-limping-node-was-named-late.md) | Fixed | `TestABuilderThatLimpsBadlyIsNamedWithinASecond` | A node that begins to limp badly gets about five more trials |
| O2 | [A test copied the folder of a member that was still running](bugs/a-tests-copy-of-a-running-member.md) | Fixed | `TestDisksOfAnEarlierFoundingCanBePutBackOneAtATime` | Only the test changed |
| O2 | [A test of the readout's turns counted the scheduler's luck](bugs/a-test-counted-the-schedulers-luck.md) | Fixed | `TestAReadoutThatIsBehindAnswersTheGrantsThatHaveArrivedOldestFirst` | None recorded |
| O2 | [A test took a run for final before its boards were checked](bugs/a-test-took-a-run-for-final-before-its-check.md) | Fixed | `TestWhatAReadoutIsFedPastTheEndIsDecidedInALateRun` | The test takes 2 s longer |
| O2 | [The launcher's own signal passed for an interruption](bugs/the-launchers-signal-passed-for-an-interruption.md) | Fixed | `TestAProgramWithAnEarlierHeaderIsStillForked` | None |
| O3 | [An unfinished audit broke the rule `readable`](bugs/an-unfinished-audit-broke-a-rule.md) | Fixed | `TestAnAuditUnderBeamMayFailOnlyForWhatAFaultDidToAStore` | Only the checker changed |
| O3 | [Eight of 20,000 new schedules fail](bugs/new-schedules-that-fail.md) | **Open** | `TestOpenBugSomeSchedulesBeyondThoseOfCIFail` |   |
| O3 | [Loosened judges and weakened promises had no second reader](checks/limits-and-excuses.md) | Each has a verdict, mostly by reading | `TestAMaskMayBeginBeforeItsAnswerOnlyIfItWasOverdueInAFault` | Only checks changed |
| New | [A returning dispatcher flipped a menu back](bugs/a-returning-dispatcher-flipped-a-menu-back.md) | Fixed | `TestADispatcherThatReturnsYieldsToItsSuccessorsPlace` | A change that yields waits for one more call and write. No format changes. In the middle of an upgrade the old fault remains if the returning dispatcher, or every readout that answers it, runs `52283076` |
| New | [A postponement overruled a kept slice](bugs/a-late-result-flipped-a-change-back.md) | Fixed | `TestAKeptSliceBeginsAChangeBeforeThePlaceToWhichTheOrdersHavePostponedIt` | None |
| New | [A payload of stage one was confirmed for blocks that had been taken](bugs/a-stage-one-payload-was-confirmed-too-late.md) | Fixed | `TestAPayloadOfStageOneComesTooLateForTheBlocksThatAreTaken` | A job that gives such a payload for a run that has ended is now always refused, and not only when stage two has kept up. It must name the next run |
| New | [A needed farm node could be retired on a first reading of the load](bugs/a-first-reading-of-the-load-was-trusted.md) | Fixed | `TestAFirstReadingOfTheLoadIsNotTrusted` | With the default buffer, a retirement or a drain that leaves little to spare can wait until 2.5 s into a fill, and with a buffer of two minutes until 32 s |
| New | [The guards trusted an old or unknown load, and `node absent` took a backlog](bugs/the-guards-trusted-an-old-or-unknown-load.md) | Fixed | `TestALoadIsSharedAmongTheNodesThatItWasMeasuredWith` | A retirement in a run's first seconds takes about 3 s. For the length of the lag, the guard overestimates the load by the share of the nodes that have just left |
| New | [A masked readout was ok to stop too soon](bugs/a-masked-readout-was-ok-to-stop-too-soon.md) | Fixed | `TestAMaskedReadoutIsNeededUntilTheEventsBeforeItsMaskAreStored` | A drain that follows a mask at once takes a second or two longer |
| New | [A retirement took the room that the beam needed](bugs/a-retirement-took-the-beams-room.md) | Fixed | `TestANodeWhoseRoomOrPowerTheBeamNeedsIsNotRetired` | During a fill, a store that works cannot be retired while the others' buffer is past the prescales' mark |
| New | [A follower gave up on a payload in an outage](bugs/a-follower-gave-up-on-a-payload.md) | Fixed | `TestAFetchFromSilentStoresSaysThatTheyDidNotAnswer` | None |
| New | [A hook's text could steer the operator's terminal](bugs/a-hooks-text-could-steer-the-terminal.md) | Fixed | `TestAHooksOrAnAlgorithmsTextCannotSteerTheTerminal` | None |
| New | [A repeated `release put` took a name back](bugs/a-repeated-put-took-a-name-back.md) | Fixed | `TestARepeatedPutTakesNoNameBackFromALaterRelease` | None |
| New | [Two repeats of calls went wrong](bugs/two-repeats-of-calls-went-wrong.md) | Fixed | `TestARepeatIsKnownHoweverItsJSONIsSpelt` | Each command's request is encoded once more |
| New | [A stray archive unfiled volumes for ever](bugs/a-stray-archive-unfiled-volumes-for-ever.md) | Fixed | `TestAStrayArchiveUnfilesEachVolumeOnceAtMost` | Memory for the names of a volume in which a stray was looked up |
| New | [Formats were changed after their release](bugs/formats-changed-after-their-release.md) | Fixed | `TestARunningSiteIsUpgraded` | Until `upgrade finish`, a refused switch still changes the histograms |
| New | [One old control node answered for the whole site](bugs/an-old-control-node-answered-for-the-site.md) | Fixed | `TestAnOldFollowersRefusalDoesNotEndACall` | A call that is refused as unknown or forbidden makes up to one more request to each member |
| New | [A backlog that was left for later flipped a menu back](bugs/a-left-backlog-flipped-a-menu-back.md) | Fixed | `TestAMenuThatWasDueAtTheFirstBlockIsPostponedToo` | One more key in the orders and in a fill's record. A site at version 3 has the bug until its upgrade is finished |
| New | [The history said that a menu began in a block that the old one decided](bugs/the-history-misplaced-a-late-menu.md) | Fixed | `TestABlockOfAMenuThatWasTakenBackLacksEveryLaterChange` | None. A menu that the next one overtakes is listed at the same block as that one |
| New | [A drained farm node refused every start](bugs/a-drained-node-refused-a-start.md) | Fixed | `TestADrainedFarmNodeHasNoSayInWhetherAReleaseCanRun` | A node that is taken back may still be fetching the release, and gets no events until it has it |
| New | [Two commands answered too early](bugs/two-commands-answered-too-early.md) | Fixed | `TestARetirementReturnsOnlyOnceTheMirrorsKnowThatTheStoreIsEmpty` | One more call at the end of a retirement |
| New | On one machine, `ok-to-stop` is too hopeful | **Open** | `TestOpenBugOkToStopIsTooHopefulOnOneMachine` |   |
