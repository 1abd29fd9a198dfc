# The state of each bug since `b2c413b`

Testers listed the bugs of `b2c413b` in rows, each of which gathers the bugs that share a cause. A row's letter gives its kind: F for a flaky test, L for lost data, W for a wrong decision, T for beam that is thrown away, U for an untrue answer, and H for a hang or a refusal. "Later" marks a bug that was found after that list was made. If such a bug is still open, it stands under the row nearest to it.

- *Fixed* means that the test passes now. The linked entry has any further tests, and says what was rerun on real processes.
- *Fixed in part* means that a narrower case has an open line of its own.
- *Open* means that the bug was still there at `e605018`; [known issues](../README.md#known-issues) has those that are open now. Its test, if it has one, is an expected failure.
- *Incurable* means that the linked entry has a proof, which was checked in [one review](review-of-later-fixes.md) or [another](review-of-the-last-fixes.md).

[The last checks](the-last-checks.md) says what was run on the final code.

| Row | Bug | State | Test |
|---|---|---|---|
| F1 | [A run began before its driver had attached](bugs/a-run-began-before-its-driver.md) | Fixed | `TestABoardProgramIsReadyOnlyOnceItsFeederHasShownItself` |
| F2 | [A short farm got the stores blamed for a stalled lease](bugs/a-short-farm-got-the-stores-blamed.md) | Fixed | `TestAStalledLeaseIsBlamedOnTheFarmOnlyIfItIsShort` |
| F2 | [A starved farm blamed a sound readout](bugs/a-starved-farm-blamed-a-readout.md) | Fixed | `TestABuildersOwnPauseIsNoWaitForAReadout` |
| F2 | [On crowded cores, an alarm can come late or name another party](the-last-checks.md#the-flaky-tests) | **Open** | `TestTheCrewSeesEachFault/short_farm` shows it now and then |
| F3 | [A starved readout got others blamed, and was given up between its turns](bugs/a-starved-readout-got-others-blamed.md) | Fixed | `TestSlicesThatAReadoutHasNotSuppliedAreNeverBlamedOnTheirBuilders` |
| F3 | [On crowded cores, an alarm can come late or name another party](the-last-checks.md#the-flaky-tests) | **Open** | `TestTheCrewSeesEachFault/slow_readout` shows it now and then |
| F4 | [A start trusted old heartbeats, and succeeded before anyone had heard of it](bugs/a-start-did-not-listen-to-the-readouts.md) | Fixed | `TestNoRunStartsOnTheLastHeartbeatOfAReadoutThatHasJustDied` |
| F5 | The rig took a program that had just started for one that had ended. `cd715463` had already mended this likely cause | Fixed | `TestAProgramWhoseEnvironmentCannotBeReadIsStillAwaited` |
| F6 | [The simulation excused every flip under a second dispatcher](bugs/the-simulation-excused-every-flip.md) | Fixed in part | `TestOnlyALateChangeExcusesAFlipOfItsKind` |
| F6 | [Checks had been widened or deleted after they failed](review-of-changed-checks.md) | Each was reviewed, and the bugs that they hid have lines of their own | None |
| F6 | A readout that could not save an unmask brings the mask back | Fixed | `TestUnsavedOrdersDoNotBringALiftedMaskBack` |
| L1 | [A fill without `--dir` sent its made-up run to the site's destinations](bugs/a-fill-without-dir-used-the-sites-destinations.md) | Fixed in part | `TestMadeUpRunsAndRealOnesShareNoPolicy` |
| L1 | [A rehearsal freed the site's real runs into its scratch folder](bugs/a-rehearsal-freed-real-runs.md) | Fixed | `TestAFillIsRefusedOnASiteWithARealRun` |
| L1 | [A rehearsal with `--dir` used the site's disks, destination and hook](bugs/a-rehearsal-used-real-disks-and-destinations.md) | Fixed | `TestARehearsalsFolderKeepsItFromTheSitesDisksAndDestinations` |
| L1 | The site's policy copies a made-up run of an earlier version | Fixed | `TestASyntheticRunOfSiteVersionOneWaitsForTheOperatorsWord` |
| L2 | [A calibrator could overwrite a release](bugs/a-calibrator-overwrote-a-release.md) | Fixed | `TestACalibratorCanWriteNothingUnderTheNameOfAnotherSegment` |
| L3 | [Events were freed into memory under an overlay](bugs/freeing-into-an-overlay.md) | Fixed | `TestEventsAreNotFreedIntoAnOverlay` |
| L3 | [`blocks/free` deleted events that had no whole copy](bugs/freeing-on-a-callers-word.md) | Fixed | `TestAClaimOfACopyHoldsOnlyIfTheCopyReadsBack` |
| L3 | [Blocks were freed into memory behind FUSE or the device mapper](bugs/memory-behind-fuse-or-the-device-mapper.md) | Fixed in part | `TestEventsAreNotFreedIntoMemoryBehindFUSE` |
| L3 | [A server or FUSE program can hide that it keeps files in memory](bugs/memory-behind-fuse-or-the-device-mapper.md#what-cannot-be-seen) | Incurable | None |
| L4 | [An old store folder under a mount point passed for the disk (L4)](bugs/a-copied-folder-passed-for-its-disk.md) | Fixed in part | `TestNoLabelIsServedWhileItsPlacesMountIsMissing` |
| L4 | With no note outside the disk, an old copy takes data until control answers | **Open** | [`TestOpenBugAnOldCopyOfTheSitesFolderTakesDataWhileControlIsDown`](../internal/store/unproven_test.go) |
| L5 | [A surplus copy can be deleted just after the other two have vanished](bugs/a-surplus-copy-is-deleted-as-two-vanish.md) | Incurable | The simulation bounds it (`noteSurplusDeleted`) |
| L5 | [An old order to delete destroyed the last copies](bugs/an-old-order-deleted-last-copies.md) | Fixed | `TestAnOldOrderToDeleteIsWithdrawnOnceItsFileIsTheLastCopy` |
| L5 | [Deletions did not agree on what "on two racks" means](bugs/deletions-disagreed-on-two-racks.md) | Fixed | `TestAResultStaysWhileTheArchiveOfOneOfItsBlocksIsAway` |
| L5 | [Scrubbed events fell back to two copies when their block completed](bugs/scrubbed-events-fell-back-to-two-copies.md) | Fixed | `TestScrubbedEventsOutliveTheTwoStoresOfTheirNewArchive` |
| L6 | [A loss that only `kestrel transfer` found was not recorded](bugs/a-commands-loss-was-not-recorded.md) | Fixed | `TestALossThatACommandHasFoundIsRemembered` |
| L6 | [A mover mended a loss, and never reported it](bugs/a-mover-forgot-a-loss.md) | Fixed | `TestALossOutlivesItsTurnAndIsNotMendedBeforeItIsOnRecord` |
| L6 | [A second destination lost whole runs, and the site never noticed](bugs/a-second-destination-lost-whole-runs.md) | Fixed | `TestNothingIsFreedOnceASecondDestinationHasLostFilesOfAnotherRun` |
| L6 | [A mover went on freeing into a destination that had lost only copies](bugs/freeing-beside-lost-files.md) | Fixed | `TestEachBatchLooksForLossesAgain` |
| L6 | [`transfer trust` excused an only copy that was known to be spoiled](bugs/trust-excused-a-spoiled-only-copy.md) | Fixed | `TestALostOnlyCopyCountsFromAnyTurnAndOnlyAReadBackEndsIt` |
| L6 | [In a large destination, a lost file may be found only after more blocks are freed](bugs/a-second-destination-lost-whole-runs.md#what-bound-is-possible) | Incurable | None |
| L7 | [An empty disk, a bare mount point or a second path counted as a copy](bugs/a-destination-was-known-by-its-url.md) | Fixed | `TestADestinationIsKnownByItsMarkAndNotByItsPath` |
| L7 | [A damaged block that returned was never copied](bugs/a-returned-block-was-never-copied.md) | Fixed | `TestADamagedBlockThatReturnsIsCopiedAgain` |
| L7 | [Blocks were freed although their tables lacked the policy's new columns](bugs/tables-kept-their-old-columns.md) | Fixed | `TestCopiesCountOnlyForTheStorageAndTheColumnsThatTheyWereMadeFor` |
| L8 | [With `hidepid`, a second user took a live transfer's lock](bugs/a-hidden-process-passed-for-dead.md) | Fixed | `TestAHiddenProcessIsNotTakenForDead` |
| L8 | [A folder had two writers where `flock` holds on one machine only](bugs/a-local-flock-let-a-second-writer-in.md) | Fixed | `TestAFolderHasOneWriterWhereFlockHoldsOnOneMachineOnly` |
| L8 | [A mover that had lost its turn cut a finished manifest down](bugs/an-ousted-mover-rewrote-a-manifest.md) | Fixed | `TestAnOustedMoverLeavesAFinishedManifestAlone` |
| L8 | [A mover with an outdated policy went on freeing](bugs/an-outdated-mover-went-on-freeing.md) | Fixed | `TestAMoverWithAnOutdatedPolicyFreesNothing` |
| L9 | [A lost run stayed lost when its disks were back](bugs/a-lost-run-stayed-lost.md) | Fixed | `TestALostRunIsTakenBackWhenAMirrorThatHasItReturns` |
| L9 | [`recover` ignored a disk that was brought back](bugs/recover-ignored-a-returned-disk.md) | Fixed | `TestARecoveryThatWasRefusedReadsADiskThatIsBroughtBack` |
| L9 | [A payload was confirmed, with no word from an operator, for a block whose earlier decisions then returned](a-recovery-holds.md) | Fixed | `TestLostPayloadsCanBeGivenAgainBeforeAnythingFallsBack` |
| L9 | [After two racks and control had lost their disks, `events` left out announced events](bugs/events-omitted-an-open-blocks-destroyed-results.md) | Fixed | `TestEveryReaderTellsOfAnOpenBlocksDestroyedResults` |
| L9 | [A block that a lost history had freed passed for dead time](bugs/a-lost-run-stayed-lost.md#outcomes-that-are-not-known) | Fixed | [`TestOnlyTheFreedBlocksOfALostHistoryStayDamaged`](../internal/control/ledger/foundblocks_test.go) |
| L9 | [Parked events were decided again without an operator's word](a-recovery-holds.md) | Fixed | `TestARecoveryOnTwoEmptyRacksDecidesNothingAgain` |
| L9 | A lost run of a fill that the recovery knew does not get its number back | A limit | [`TestALostRunOfAFillThatBothHistoriesHaveLeavesItsNumberUnused`](../internal/control/ledger/foundruns_test.go) |
| L10 | [A replaced control machine joined beside its successor](bugs/a-replaced-control-machine-boots-again.md) | Fixed | `TestAReplacedMachineThatBootsAgainTakesNoPart` |
| L11 | [A disk that died between fills still counted](bugs/an-idle-dead-disk-still-counted.md) | Fixed | `TestAFailedWriteOfAnyFileMakesTheDiskFaulty` |
| L11 | [`ok-to-stop` agreed to a rack that had both copies](bugs/ok-to-stop-missed-a-moved-disk.md) | Fixed | `TestARackWithBothCopiesAfterAMoveIsNotOKToStop` |
| L11 | [The scrub verified the page cache](bugs/the-scrub-read-the-page-cache.md) | Fixed | `TestAFileThatIsOpenedForTheDeviceLeavesThePageCache` |
| L12 | [A put succeeded without restoring a payload](bugs/a-put-restored-nothing.md) | Fixed | `TestAPutSendsJustWhatTheStoresCannotRead` |
| L12 | [A restart made a destroyed release look sound](bugs/a-restart-hid-a-lost-release.md) | Fixed | `TestALostReleaseStaysLostWhenItsStoresRestart` |
| L13 | [A spoiled page turned intact events into dead time](bugs/a-spoiled-page-lost-intact-segments.md) | Fixed in part | `TestRecordsOutlastARestartAMissingSegmentAndTheirPage` |
| L13 | A segment whose three groups are all spoiled cannot be proved | Fixed | [`TestManyDestroyedSegmentsCostNoOthers`](../internal/control/pagefile/prints_test.go) |
| L14 | [A calibrator could fill the stores](bugs/calibrator-could-fill-the-stores.md) | Fixed | `TestCalibratorsLeaveMostOfTheDiskToEvents` |
| L14 | [Confined code could map the events for writing](bugs/confined-code-could-write-events.md) | Fixed | `TestADescriptorOfTheEventsCannotWriteThemEvenIfItIsOpenedAgain` |
| L14 | [A forked worker could signal its parent, and not itself](bugs/forked-worker-signalled-its-parent.md) | Fixed | `TestEveryWorkerMaySignalItselfAndNothingElse` |
| L14 | [Revocations were lost with the ledger](bugs/revocations-lost-with-the-ledger.md) | Fixed in part | `TestControlOnEmptyDisksServesNoUserUntilItCanTellWhoIsRevoked` |
| L14 | Control serves users by an old backup's list, beside nodes that missed a revocation | Fixed for commands | [`TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList`](../internal/control/revoked_test.go) |
| W1 | [A release was sealed with another library than its program loads](bugs/a-release-sealed-another-library.md) | Fixed | `TestAReleaseHasTheLibraryThatItsProgramLoadsOrIsRefused` |
| W1 | [A switch to a file without `release:` undid a mend of stage two](bugs/a-switch-undid-a-mend-of-stage-two.md) | Fixed | `TestAFileThatNamesNoReleaseNeverUndoesAMend` |
| W1 | [Control chose a menu's code again, and dropped the user's algorithm](bugs/control-chose-a-menus-code-again.md) | Fixed | `TestAMenuGetsTheOnlyCodeThatItCanMean` |
| W1 | [The synthetic detector's `muons` stood in for the site's own](bugs/the-toys-muons-stood-in-for-the-sites.md) | Fixed | `TestAMenuGetsTheOnlyCodeThatItCanMean` |
| W2 | [Blocks kept a payload that was replaced before any decision](bugs/a-lease-fixed-a-carried-payload.md) | Fixed | `TestALeaseDoesNotFixACarriedPayload` |
| W2 | [A fill's tail took the next fill's payload](bugs/a-tail-took-the-next-fills-payload.md) | Fixed | `TestATailLeavesWhatWasOrderedForTheNextFillToThatFill` |
| W2 | [The next run took a payload that had been replaced](bugs/next-run-took-a-replaced-payload.md) | Fixed | `TestTheNextRunDoesNotTakeAReplacedPayload` |
| W2 | [The run that was put first was the first to get stale constants](bugs/the-first-run-fell-back-first.md) | Fixed | `TestAFullBufferOpensTheOldestBlocksWhateverTheQueuesOrder` |
| W3 | [Stage two went on deciding after `stage2 hold` had returned](bugs/a-hold-left-leases-running.md) | Fixed | `TestAHoldOnAllOfStageTwoEndsItsLeases` |
| W3 | [A run that its caller numbers could not be held or calibrated beforehand](bugs/a-numbered-run-could-not-be-held.md) | Fixed | `TestCommandsCanNameAnyNumberThatARunMayGet` |
| W4 | [An old run's bad payload switched a line off in the run under beam](bugs/an-old-payload-switched-a-line-off.md) | Fixed | `TestALineGoesOffOnlyForFailuresWithTheComingCodeAndPayloads` |
| W5 | [Forked workers shared the memory that a set-up had mapped as shared](bugs/forked-workers-shared-scratch-memory.md) | Fixed | `TestWorkersShareNoMemoryThatTheyCanWrite` |
| W5 | [`pthread_exit` crashed a release](bugs/pthread-exit-crashed-a-release.md) | Fixed | `TestAThreadCanExit` |
| W5 | [Workers that had leaked their memory sent sound events to debug](bugs/spent-workers-sent-sound-events-to-debug.md) | Fixed in part | `TestAFailureCountsOnlyInAFreshWorker` |
| W5 | [An inherited stack limit changed decisions](bugs/stack-limit-changed-decisions.md) | Fixed | `TestInheritedLimitsChangeNoDecision` |
| W5 | A release can decide by [the clock, or by arithmetic that its sample does not show](sealing-a-release.md), and can [overwrite the tables of other events](running-a-release.md) | **Open** | None |
| W5 | In a long storm of failures, a spoiled worker sends a sound event to debug | **Open** | [`TestOpenBugAStormThatOutrunsTheSetUpsSendsASoundEventToDebug`](../internal/selection/sealing/workers_test.go) |
| W6 | [A changed copy of a model went on deciding](bugs/changed-model-went-on-deciding.md) | Fixed in part | `TestAChangedModelDecidesNothing` |
| W6 | Such a copy decides until it is next hashed | **Open** | [`TestNoResultCountsAfterDamageThatChangesNoTime`](../internal/selection/release/watch_test.go) |
| W7 | [In two steps, events were rejected on one slipped readout's word](bugs/events-were-rejected-on-one-slipped-readouts-word.md) | Fixed in part | `TestNoEventIsRejectedOnTheWordOfOneReadoutThatHasSlipped` |
| W7 | An event is rejected on another collision's fragments | **Open** | [`TestASlipWithinOneSliceIsNotSeen`](../internal/farm/builder/slipends_test.go) |
| W8 | [A masked readout's last events were in no run](bugs/a-masked-readouts-last-events-were-in-no-run.md) | Fixed | `TestAMaskedReadoutsLastIDsAreDecidedUnlessItsCounterHasJumped` |
| W8 | [Feeders that returned just as a run ended got no tail](bugs/feeders-that-returned-as-a-run-ended-got-no-tail.md) | Fixed | `TestAFeederThatReturnsJustAsItsFillEndsIsWelcomedOnceThatIsOpenAgain` |
| W9 | [A mask began minutes late after the rate had fallen](bugs/a-mask-began-minutes-late.md) | Fixed | `TestAMaskBeginsWithinSecondsWheneverTheRateFalls` |
| W9 | [A refused start left a mask behind](bugs/a-refused-start-left-a-mask.md) | Fixed | `TestARefusedStartMasksNothing` |
| W9 | [A new dispatcher began a late unmask among dropped packets](bugs/a-successor-forgot-dropped-packets.md) | Fixed | `TestASuccessorBeginsALateUnmaskAfterAllThatAReadoutMayHaveDropped` |
| W10 | [`recover` on two empty racks used run numbers again](bugs/two-empty-racks-reused-run-numbers.md) | Fixed | `TestARecoveryOnTwoEmptyRacksSkipsNumbersAndSaysWhy` |
| W10 | [A run's number is used twice once every disk that knew it is lost](run-numbers-after-lost-commits.md#why-the-limit-stays) | Incurable | None |
| W11 | [A new leader did not go by the time that it had kept](bugs/a-leader-ignored-the-time-that-it-had-kept.md) | Fixed in part | `TestALeaderThatSawTheFillOrderedPlacesCommandsByItsOwnClock` |
| W11 | [A small sample excused a ruinous move (W11)](bugs/a-small-sample-excused-a-ruinous-move.md) | Fixed in part | `TestASmallSampleDoesNotExcuseARuinousMove` |
| W11 | [Three limits on algorithms that no fix removes](bugs/what-a-time-limit-cannot-tell.md) | Fixed in part | `TestAMenuWhoseOwnCodeIsInNoReleaseEndsWithTheUpgrade` |
| W11 | [A lesser verdict stands after old disks return in two racks](readouts-bear-witness.md) | Incurable | None |
| W11 | A step back of all clocks is hidden by feeders that lag | **Open** | [`TestLimitAStepThatNoNodeSawPutsACommandInThePast`](../internal/control/ledger/clocksteps_test.go) |
| W11 | A move reaches a coming menu untried | **Open** | `TestOpenBugAMoveUndoesAMendThatHasParkedNothingYet`, which went with the later fix in 8237159b |
| W11 | Changed code decides under a menu with no release | **Open** | [`TestOpenBugAChangeOutsideTheFingerprintGoesUnnoticed`](../internal/selection/judge/model_test.go) |
| T1 | [A run began before its driver had attached](bugs/a-run-began-before-its-driver.md) | Fixed | `TestABoardProgramIsReadyOnlyOnceItsFeederHasShownItself` |
| T1 | [A start trusted old heartbeats, and succeeded before anyone had heard of it](bugs/a-start-did-not-listen-to-the-readouts.md) | Fixed | `TestNoRunStartsOnTheLastHeartbeatOfAReadoutThatHasJustDied` |
| T2 | [One panic of a Go algorithm stalled a small farm](bugs/one-panic-stalled-the-farm.md) | Fixed | `TestAWorkerHoldsNoEventsWhileItIsSetUpAfterAPanic` |
| T2 | [Stragglers took the farm out if the release was slow to set up](bugs/stragglers-took-the-farm-out.md) | Fixed | `TestALentSlotStaysAsItIsAndCostsNoSliceItsPlace` |
| T3 | [A masked feeder whose clock was ahead took over its readout](bugs/masked-feeders-clock-took-over-its-readout.md) | Fixed | `TestAMaskedLaneWhoseClockIsAheadDoesNotMoveOrHoldTheHead` |
| T3 | [A masked feeder whose counter had jumped made every event dead time](bugs/masked-feeders-counter-filled-the-inbox.md) | Fixed | `TestAMaskedLaneWhoseCounterHasJumpedLeavesTheInboxFree` |
| T3 | [A masked feeder's noise made events too large](bugs/masked-feeders-noise-made-events-too-large.md) | Fixed | `TestAMaskedLaneMakesNoEventTooLarge` |
| T4 | [A spare that stood by took the place of a sound readout](bugs/a-spare-ousted-a-sound-readout.md) | Fixed | `TestASpareThatStandsByLeavesASoundReadoutItsPlace` |
| T5 | [A driver that ended cleanly was never masked](bugs/a-driver-that-ended-cleanly-was-never-masked.md) | Fixed | `TestAReadoutWhoseFeederHasEndedInTheMiddleOfAFillIsMasked` |
| T5 | [With no spill, a readout was given up while every memory was nearly empty](bugs/a-readout-was-given-up-with-empty-memories.md) | Fixed | `TestWithNoSpillAReadoutIsAwaitedUntilTheMemoryFillsAndIsThenMaskedInTime` |
| T5 | [An automatic mask missed the waiting events after a gap in the beam](bugs/an-automatic-mask-missed-the-events-after-a-gap.md) | Fixed | `TestAMaskCoversTheWaitingEventsHoweverLateThePressureComes` |
| T6 | [Replacing two long-dead disks damaged blocks](bugs/new-disks-cast-doubt.md) | Fixed | `TestNewDisksOfLongDeadStoresCastNoDoubt` |
| T6 | [`ok-to-stop` agreed to a drained store that the beam depended on](bugs/ok-to-stop-agreed-to-the-reserve.md) | Fixed | `TestNodesMayStopOnlyIfTheRestCanTakeTheBeam` |
| T6 | A retirement counts on a node that has just died | **Open** | [`TestTheLastFarmNodeThatWorksIsNotRetired`](../internal/control/lastnodes_test.go) |
| T7 | [A stop gave up on a restarted readout's feeder](bugs/a-stop-gave-up-on-a-restarted-readouts-feeder.md) | Fixed | `TestAStopWaitsForAnUnfedReadoutOnlyIfOtherFeedersHaveReachedIt` |
| T7 | [Over TCP, package `feeder` dropped 0.1 s of beam when a spilling readout restarted](bugs/the-tcp-library-dropped-events-after-a-restart.md) | Fixed | `TestAFullRingHasRoomUntilARestartedReadoutsFirstStatus` |
| T7 | A spare with other cabling takes a place, and then no fill starts | **Open** | [`TestOpenBugASpareWithOtherCablingTakesThePlace`](../internal/control/places_test.go) |
| T7 | A readout that hears of a stop late adds incomplete events to the tail | **Open** | [`TestTheTailOfALateStopIsWhole`](../internal/dispatch/host/latestop_test.go) |
| T7 | With no spill, a new dispatcher gives up at once on the other feeders | Fixed | `TestWithNoSpillASuccessorWaitsForTheOtherFeedersToo` |
| T7 | A feeder that returns after an unfed end is not asked for all the events that it holds | Fixed | `TestAfterAnUnfedEndFeedersAreAskedForTheEventsThatWereMarkedAndNotBuilt` |
| T7 | A feeder that lags by more than its neighbour's ring can bear loses its fragments | **Open** | [`TestALaggingFeederIsWaitedForWhileTheSpillHasRoom`](../internal/readout/feed/laglimit_test.go) |
| T8 | [Parking overfilled a small buffer](bugs/parking-overfilled-a-small-buffer.md) | Fixed | `TestAllThatMayBeParkedFitsInTheBuffer` |
| T9 | [A pause or a new dispatcher tipped a short site into dead time (T9)](bugs/a-pause-on-a-short-site.md) | Fixed in part | `TestANewDispatcherDoesNotFloodSlowStoresWithUnjudgedEvents` |
| T9 | [A readout or disk that suddenly slowed cost dead time that a level would have avoided](bugs/a-sudden-shortage-outlasts-the-buffer.md) | Fixed in part | `TestOnlyTheDispatcherThatIsFollowedHoldsTheSpill` |
| T9 | [A farm that parked more slowly than it judged never tried prescales (T9)](bugs/parking-was-slower-than-judging.md) | Fixed in part | `TestParkingThatIsSlowerThanJudgingGivesWayToPrescales` |
| T9 | [Sites of 480 readouts tip over with cores to spare](tipping-over.md) | Fixed in part | `TestASuccessorOnABusySiteKeepsItsPredecessorsSliceSize` |
| T9 | A shortage of a second drops low-priority events that could have waited | [Fixed](the-control-of-load.md) | `TestAShortageOfASecondShedsNothing` |
| T9 | A new dispatcher loses beam that a prescale level would have carried | **Open** | [`TestOpenBugANewDispatcherOverloadsAReadoutThatHasJustSlowed`](../internal/dispatch/openbugs_test.go) |
| T9 | A starved readout loses beam that a prescale level would have carried | [Fixed in part](taking-grants-back.md) | `TestTheWholeSlicesThatAStarvedReadoutOwesAreTakenBack` |
| T9 | Half of the farm loses beam that a prescale level would have carried | [Fixed](bugs/parking-was-slower-than-judging.md) | `TestHalfOfTheFarmTriesPrescalesBeforeParkingLosesBeam` |
| T9 | A new dispatcher parks its first slices on stores that cannot take them | **Open** | [`TestOpenBugANewDispatcherFloodsStoresThatHaveJustSlowed`](../internal/dispatch/openbugs_test.go) |
| T10 | An event over 8 MiB is dead time | **Open** | [`TestAnEventOverEightMiBIsKeptIfTheReadoutHasRoom`](../internal/readout/feed/openlimits_test.go) |
| T10 | A lone readout's corrected counter is refused | **Open** | [`TestALoneReadoutTakesEventsAgainOnceItsCounterIsCorrected`](../internal/readout/feed/openlimits_test.go) |
| U1 | [`export --parked` left out the events that a split task had copied](bugs/a-parked-export-missed-split-events.md) | Fixed | `TestAnEventThatAResultLeavesParkedIsSeenOnceUntilItIsDecided` |
| U1 | A freed block's shares lack their IDs once the stores have lost its decisions | **Open** | [`TestOpenBugSharesLackTheirIDsIfNoStoreHasTheBlock`](../internal/offline/archive/freedshares_test.go) |
| U2 | [A fill was 100% recorded although its tail had lost events (U2)](bugs/a-fills-row-left-out-its-tail.md) | Fixed | `TestAFillsRowCountsATailFromBeforeTheStop` |
| U2 | [A good block hid an outage](bugs/a-good-block-hid-an-outage.md) | Fixed | `TestAnOutageIsNotedAlthoughItLostNoID` |
| U2 | [A new loss showed as acknowledged (U2)](bugs/a-new-loss-showed-as-acknowledged.md) | Fixed | `TestAnAcknowledgementDoesNotCoverALossWhileControlIsAway` |
| U2 | [A past run's row left out masked and unexamined events (U2)](bugs/a-past-runs-row-dropped-losses.md) | Fixed | `TestAPastRunsRowHasEveryKindOfLoss` |
| U2 | [Dead time was silent in a run that `run next` followed at once (U2)](bugs/a-quick-run-next-hid-dead-time.md) | Fixed | `TestARunThatWasNeverTheNewestAtALookIsFollowed` |
| U2 | [A run's record left out the masks of destroyed verdicts](bugs/destroyed-verdicts-lost-their-masks.md) | Fixed | `TestTheRecordKeepsTheMasksOfDestroyedVerdicts` |
| U2 | [What a line that was off had missed stood still during a hold (U2)](bugs/lines-off-were-counted-only-in-closed-blocks.md) | Fixed | `TestEventsThatALineWhichIsOffMissesAreReported` |
| U2 | [After an upgrade, earlier fills showed no masked events (U2)](bugs/old-fills-showed-no-masked-events.md) | Fixed | `TestMaskedEventsThatAnEarlierVersionDidNotCountAreNotShownAsNone` |
| U3 | [Every table of a calibrated run was called outdated](bugs/calibrated-tables-were-called-outdated.md) | Fixed | `TestATableOfACalibratedBlockIsCurrentOnlyUnderItsOwnPayloads` |
| U3 | [`hadd` crashed on a calibrated run, or cut its versions short](bugs/hadd-met-a-longer-version.md) | Fixed | `TestEvenAnEmptyROOTFileHasRoomForTheLongestVersion` |
| U3 | [`menu show` refused the version that a decision records](bugs/no-command-took-a-version-with-payloads.md) | Fixed | `TestMenuCommands` |
| U4 | [One cut connection passed for a damaged only copy](bugs/a-cut-connection-passed-for-damage.md) | Fixed | `TestOnlyItsStatedSizeShowsThatAFileIsShort` |
| U4 | [A gateway's 404 passed for lost files](bugs/a-gateways-404-passed-for-a-loss.md) | Fixed | `TestAGatewaysOwn404IsNoLoss` |
| U4 | [`recover --lose-data` listed runs that never existed](bugs/a-recovery-invented-lost-runs.md) | Fixed | `TestARecoveryListsAsLostOnlyTheRunsThatANodeNames` |
| U5 | [A dead line was said to be usually at 0 Hz (U5)](bugs/a-dead-line-was-usually-at-zero.md) | Fixed | `TestADeadLineIsGivenNoUsualRateWhileNoEventsFlow` |
| U5 | [The banner was green while no event counted as recorded (U5)](bugs/a-green-banner-under-a-mask.md) | Fixed | `TestTheBannerIsNotGreenWhileNothingCountsAsRecorded` |
| U5 | [A link reached the wrong readout, and the boards were blamed](bugs/a-link-reaches-the-wrong-readout.md) | Fixed | `TestAFarmNodeWithAnOutdatedSiteFileCostsNoEventAndIsNamed` |
| U5 | [A fill under a mask seemed partly recorded](bugs/a-masked-fill-seemed-partly-recorded.md) | Fixed | `TestEventsUnderAMaskAreNotCalledRecordedBeforeTheNodesReportThem` |
| U5 | [A pause of control spoiled the history (U5)](bugs/a-pause-of-control-spoiled-the-history.md) | Fixed | `TestHeartbeatsThatWaitedForControlGiveNoImpossibleRate` |
| U5 | [A silent farm got the wrong advice (U5)](bugs/a-silent-farm-got-the-wrong-advice.md) | Fixed | `TestTheCrewIsToldToBringBackAFarmThatIsAllSilent` |
| U5 | [Full ports at every readout are laid on the farm (U5, open)](bugs/full-ports-were-laid-on-the-farm.md) | **Open**, since its fix was undone | See below |
| U5 | [No alarm named workers that kept dying or spinning](bugs/no-alarm-named-dying-or-spinning-workers.md) | Fixed | `TestAnAlarmNamesWorkersThatKeepDying` |
| U5 | [Sound nodes were blamed for a full buffer (U5)](bugs/sound-nodes-were-blamed-for-a-full-buffer.md) | Fixed | `TestLoadsFromTheTimeOfAFaultBlameNobodyAfterIt` |
| U5 | [The banner hid a wait for a payload (U5)](bugs/the-banner-hid-a-wait-for-a-payload.md) | Fixed | `TestTheBannerTellsOfAWaitForAPayload` |
| U5 | The farm is named although the readouts' links are short | **Open** | [`TestOpenBugTheFarmIsNamedWhenEveryReadoutsLinkIsFull`](../internal/dispatch/unevenlinks_test.go) |
| U6 | [An open range overflowed its type in the API](bugs/an-open-range-overflowed-its-type.md) | Fixed | `TestAnOpenRangeFitsTheAPIsSignedIntegers` |
| U7 | [A command that had to ask twice never said "Nothing to do"](bugs/a-repeat-could-not-say-nothing-to-do.md) | Fixed | `TestACommandWhoseAnswerWasLostStillLearnsWhetherItHadNothingToDo` |
| U7 | [A stop did not wait for a readout's first feeder](bugs/a-stop-did-not-wait-for-a-first-feeder.md) | Fixed | `TestAStopWaitsForTheFirstFeederWhileOtherReadoutsEventsDo` |
| U7 | [The manual's pages disagreed in twelve places](bugs/pages-that-disagreed.md) | Fixed in part | None compares prose |
| U7 | This version has passed no fill at 200,000 events a second | **Open** | None, since it needs many machines |
| U7 | [A menu is accepted although some farm nodes cannot run it](bugs/pages-that-disagreed.md) | **Open**, by choice | None |
| H1 | [One old control node answered for the whole site](bugs/an-old-control-node-answered-for-the-site.md) | Fixed | `TestOnlyALeaderCanSayThatControlDoesNotKnowACall` |
| H1 | [After an upgrade, no fill started under a calibrated menu](bugs/an-upgrade-refused-a-calibrated-menu.md) | Fixed | `TestAStoredMenuWithoutStageTwosFingerprintsGetsThemBeforeItIsPutInForceAgain` |
| H2 | [A sound majority had no leader](bugs/a-sound-majority-had-no-leader.md) | Fixed | `TestAMemberThatOnlyRemembersALeaderCountsAsSilent` |
| H3 | [`stage2 move` refused a mend that raised an algorithm's version](bugs/a-mend-with-a-new-version-was-refused.md) | Fixed | `TestABacklogMovesToANewVersionOfAnAlgorithmThatBothStagesUse` |
| H3 | [A menu was accepted although stage two could not run it](bugs/a-menu-was-not-tried-with-stage-twos-payloads.md) | Fixed | `TestAMenuIsTriedWithThePayloadsThatStageTwoWouldGetUnasked` |
| H3 | [A payload was too late for blocks with no decision of stage two](bugs/a-payload-was-too-late-with-no-decision.md) | Fixed | `TestAResultWithNoDecisionOfStageTwoFixesNoPayload` |
| H3 | [A calibration job and a switch of menu blocked each other](bugs/set-ups-pushed-each-other-out.md) | Fixed | `TestWantedSetUpsDoNotPushEachOtherOut` |
| H3 | [Two conditions could never change together](bugs/two-conditions-could-not-change-together.md) | Fixed | `TestAPayloadIsTriedBesideThoseThatItsBlockWouldUse` |
| H4 | [A hung disk took its machine's other disks with it](bugs/a-hung-disk-ate-its-machine.md) | Fixed | `TestADiskThatHangsIsGivenNoMoreWork` |
| H4 | [A hung child process outlived its worker](bugs/hung-child-outlived-its-worker.md) | Fixed in part | `TestWhatAWorkerHasStartedEndsWithIt` |
| H4 | A process that a worker has started outlives a node that is killed | **Open** | [`TestOpenBugWhatAWorkerHasStartedOutlivesAKilledNode`](../internal/selection/sealing/orphans_test.go) |
| H5 | [A dead disk halved its neighbour's buffer after a reboot](bugs/a-dead-disk-halved-its-neighbours-buffer.md) | Fixed | `TestAPlaceWithoutItsDiskSharesNoRoom` |
| H5 | [A disk that died in a power cut always waited for a person](bugs/a-disk-that-died-in-a-power-cut.md) | Fixed in part | `TestADiskThatDiesInAPowerCutIsWrittenOffUnlessItMayHaveALastCopy` |
| H5 | [A drain beside a dead rack took the all-clear away for good](bugs/a-drain-left-a-volume-waiting.md) | Fixed | `TestADrainBesideADeadRackEndsWithTheAllClear` |
| H5 | [A replaced disk could not give back its last copies if it was read-only](bugs/a-read-only-disk-could-not-return.md) | Fixed | `TestADiskWhoseLabelCannotBeWrittenRunsUnderItsNewNumber` |
| H5 | [A retired store made the loss of one rack wait for a person](bugs/a-retired-store-blocked-a-write-off.md) | Fixed | `TestAnEmptiedStoreDoesNotMakeOneRacksLossWaitForAPerson` |
| H5 | [A disk that was added after one was removed never joined](bugs/an-added-disk-was-born-retired.md) | Fixed | `TestANewDiskAtAForgottenStoresAddressIsANewStore` |
| H5 | A disk that does not return after a power cut waits for a person while it may have a last copy | Moved to [the limits](bugs/a-disk-that-died-in-a-power-cut.md#why-the-wait-is-a-limit) | [`TestLimitADiskThatMayHaveALastCopyWaitsForAPerson`](../internal/control/ledger/storepast_test.go) |
| H6 | [A mover could not find disks that had changed slots](bugs/a-reader-lost-disks-that-changed-slots.md) | Fixed | `TestAReaderFindsStoresAtWhoseOldAddressesOthersAnswer` |
| H6 | [A transfer deleted another site's only copy](bugs/a-transfer-deleted-another-sites-file.md) | Fixed | `TestAnEqualFileIsRemovedOnlyIfThisSitesManifestListedIt` |
| H6 | [A transfer gave up too soon, and piled up versions](bugs/a-transfer-gave-up-too-soon.md) | Fixed | `TestATransferGoesOnWithItsManifestOnTape` |
| H6 | [A policy's `columns` stopped every run whose menu lacked one](bugs/columns-of-another-menu-stopped-a-run.md) | Fixed | `TestAMakerTakesColumnsThatAMenuLacksAndStopsWithoutItsLock` |
| H6 | [A mover that hung while freeing kept the turn](bugs/hung-freeing-kept-the-turn.md) | Fixed | `TestAMoverThatHangsOrFailsWhileFreeingIsStuck` |
| H6 | [A backlog at one destination stopped the others](bugs/one-backlog-stopped-other-destinations.md) | Fixed | `TestOneDestinationsBacklogKeepsNoRunFromAnother` |
| H6 | [Five refused files kept the hook from all later ones](bugs/refused-files-stopped-the-hook.md) | Fixed | `TestRefusedFilesKeepTheHookFromNoOthers` |
| H7 | [An export needed 4 GiB of addresses and of file size](bugs/export-needed-4-gib.md) | Fixed | `TestWorkersRunWhereFilesAreLimited` |
| H7 | [A new site's first start was refused for its default menu](bugs/first-start-was-refused-for-the-default-menu.md) | Fixed | `TestAMenuThatNobodyChoseReplacesNoneAndJudgesNoOutsideBoards` |
| H7 | [Kept results from two builders failed a raw export](bugs/kept-results-failed-a-raw-export.md) | Fixed | `TestTheSelectedEventsOfKeptResultsAreExportedOnce` |
| H7 | [A library could not open the plug-in beside it](bugs/library-missed-its-plug-in.md) | Fixed | `TestALibraryFindsThePlugInBesideIt` |
| H7 | [A release could not read its own SQLite file](bugs/release-could-not-read-sqlite.md) | Fixed | `TestAReleaseReachesOnlyItsOwnFiles` |
| H8 | [Large orders were sent for ever, and the run never ended (H8)](bugs/large-orders-were-sent-for-ever.md) | Fixed | `TestOrdersAreNotSentAgainUntilTheReadoutHasSaidThatItLacksThem` |
| H8 | Control's memory grows with each payload, and many switches of a large menu on one core leave events incomplete | **Open** | None |
| H8 | Control keeps the text of every stored menu in memory | **Open** | [`TestOpenBugMenusThatAreOutOfUseStayInMemory`](../internal/control/ledger/menumemory_test.go) |
| H9 | [A majority waited for a control node that was long dead (H9)](bugs/a-majority-waited-for-a-dead-member.md) | Fixed | `TestAMajorityWaitsLongOnlyForAMemberThatMayJustBeRestarting` |
| H9 | [A recovered readout stayed fetched last (H9)](bugs/a-recovered-readout-stayed-fetched-last.md) | One cause is fixed, and no large site has run since | `TestARecoveredReadoutIsNotHeldToTheWaitsOfAQuieterNetwork` |
| H9 | [A cut of 3.5 s became a silence of 6 s](bugs/a-short-cut-becomes-a-long-silence.md) | Fixed | `TestANodeIsHeardSoonAfterAShortCut` |
| H9 | [A switch counted unequal farm nodes equally (H9)](bugs/a-switch-counted-unequal-nodes-equally.md) | Fixed | `TestASwitchWeighsFarmNodesByTheirWorkers` |
| H9 | [Residence passed a second among hung and limping farm nodes (open)](bugs/stragglers-pass-a-second.md) | **Open** | `TestOpenBugLimpingNodesTakeResidencePastASecond` |
| H9 | [A repaired readout welcomes its feeder to a finished fill for a moment](bugs/a-repaired-readout-restarted-a-finished-fill.md) | Fixed | `TestARepairedReadoutOffersAFinishedFillOnlyIfControlAsksForIt` |
| W11 | After a step of the clocks and a reboot of every readout, the boards go on after a stop | **Open** | [`TestLimitAStepThatNoNodeSawLetsTheBoardsGoOnAfterAStop`](../internal/control/ledger/clocksteps_test.go) |
| H9 | Once the whole farm is dead, its nodes can be drained only by force | **Open** | [`TestOpenBugNoNodeOfADeadFarmMayStop`](../internal/control/ledger/deadfarm_test.go) |
| H9 | Residence passes 1 s among limping farm nodes | **Open** | [`TestOpenBugLimpingNodesTakeResidencePastASecond`](../internal/dispatch/openbugs_test.go) |
| Later | [A calibrated block's first raw file was empty](bugs/a-calibrated-blocks-first-raw-file-was-empty.md) | Fixed | `TestABlockWithAPayloadInStageTwoHasOneRawFile` |
| Later | [A leader whose clock was ahead forced fallbacks](bugs/a-clock-that-was-ahead-forced-fallbacks.md) | Fixed | `TestALeaderWhoseClockIsAheadLetsNoBlockFallBackEarly` |
| Later | [A stale clone shut its original out](bugs/a-clone-shuts-out-its-original.md) | Fixed | `TestADiskMovesToAnotherRackOnlyOnceItsOldAddressIsSilent` |
| Later | [`transfer --free` freed beside a lost only copy that control had on record](bugs/a-command-freed-beside-a-recorded-loss.md) | Fixed | `TestALostOnlyCopyCountsFromAnyTurnAndOnlyAReadBackEndsIt` |
| Later | [`transfer --free` freed into a bare mount point](bugs/a-command-freed-into-a-bare-mount-point.md) | Fixed | `TestACommandFreesIntoASitesDestinationOnlyIfThatHasItsMark` |
| Later | [A full destination's alarm ended at each change of turn](bugs/a-destinations-trouble-ended-with-the-turn.md) | Fixed | `TestADestinationsTroubleStandsUntilAMoverMakesProgressThere` |
| Later | [A drain missed a control node that had just moved](bugs/a-drain-missed-a-moved-control-node.md) | Fixed | `TestAControlNodeIsChosenWhereItHasMovedTo` |
| Later | [A feeder whose clock had jumped ousted a sound one before it was masked](bugs/a-fast-clock-ousted-a-sound-feeder-before-its-mask.md) | Fixed | `TestALaneWhoseClockIsAheadOustsNoSoundLaneBeforeItIsMasked` |
| Later | [A feeder whose clock had been put right was ignored](bugs/a-feeder-with-a-corrected-clock-was-ignored.md) | Fixed | `TestAFeederThatReturnsWithItsClockPutRightIsHeard` |
| Later | [A flood of commands made a stop forgotten](bugs/a-flood-of-commands-made-a-stop-forgotten.md) | Fixed | `TestAFloodOfOtherCommandsDoesNotMakeAStopForgotten` |
| Later | [A freed block's shares were listed without their IDs](bugs/a-freed-blocks-shares-lacked-their-ids.md) | Fixed | `TestAFreedBlocksSharesGetTheirIDsFromTheDestination` |
| Later | [A given payload that its blocks' release refused stalled stage two](bugs/a-given-payload-stalled-stage-two.md) | Fixed | `TestAPayloadIsTriedWithEveryReleaseThatItWouldReach` |
| Later | [A leader with a slow disk kept its office](bugs/a-leader-with-a-slow-disk.md) | Fixed | `TestALeaderWithASlowDiskGivesWay` |
| Later | [An old run's payload switched a line off for a numbered run (W4)](bugs/a-line-was-switched-off-between-fills.md) | Fixed | `TestBetweenFillsNoPayloadCountsAsTheComingBlocks` |
| Later | [A lost backlog waited for disks that were running](bugs/a-lost-backlog-waited-for-disks-that-ran.md) | Fixed | `TestALostBacklogDoesNotWaitForDisksThatRunAndWereOffInItsTime` |
| Later | [A lost history's archives were deleted, with events that only they had saved](bugs/a-lost-historys-archives-were-deleted.md) | Fixed in part | `TestALostHistorysArchiveIsKeptIfItsEventsWereDecidedAgain` |
| Later | [A control node on a new machine made no majority](bugs/a-moved-member-made-no-majority.md) | Fixed | `TestAMajorityIncludesAMemberThatHasMovedSinceTheOthersStarted` |
| Later | [After a recovery, a mover replaced confirmed blocks with others](bugs/a-mover-replaced-confirmed-blocks.md) | Fixed | `TestACompleteArchiveIsNotReplacedByOneOfOtherDecisions` |
| Later | [A payload reached back to decisions whose disks were away](bugs/a-payload-reached-results-that-were-away.md) | Fixed | `TestAPayloadDoesNotReachBackToDecisionsWhoseDisksAreAway` |
| Later | [A power cut took the stores' records of paged segments](bugs/a-power-cut-took-the-stores-lists.md) | Fixed | `TestRecordsOutlastTheirPage` |
| Later | [A readout's hung disk cost beam in two ways](bugs/a-readouts-hung-disk-cost-beam.md) | Fixed | `TestANewFillIsTakenWithoutReadingTheDisk` |
| Later | [A real mover copied a rehearsal's blocks into a real run](bugs/a-real-mover-copied-a-rehearsal.md) | Fixed | `TestAMoverListsNothingThatItReadAfterItsTurn` |
| Later | [A previous payload that the farm refused stopped stage two](bugs/a-refused-fallback-was-dead-time.md) | Fixed | `TestAPreviousPayloadThatTheFarmRefusesGivesWayToTheDefault` |
| Later | [A repaired readout restarted a finished fill](bugs/a-repaired-readout-restarted-a-finished-fill.md) | Fixed in part | `TestAReadoutThatControlTurnsAwayOffersNoFillFromItsDisk` |
| Later | [A restart reported false dead time](bugs/a-restart-reported-false-dead-time.md) | Fixed | `TestEventsThatAnEarlierDispatcherMayHaveReleasedAreNotReported` |
| Later | [A restarted driver took a stepped clock](bugs/a-restarted-driver-took-a-stepped-clock.md) | Fixed | `TestARestartedDriverTakesTheSitesBeamTimeAfterAStepOfItsClock` |
| Later | [A returned fill's last block was cut short, and counted as good](bugs/a-returned-fills-last-block-was-cut-short.md) | Fixed | `TestAFillThatWasLostUnderBeamIsTakenBackWithWhatWasNotYetClaimed` |
| Later | [A revoked operator acted from a control node's page](bugs/a-revoked-operator-on-a-cut-off-page.md) | Fixed | `TestAControlNodesPageCannotActForARevokedUser` |
| Later | [A disk that kept spoiling files could stop every store's deletions](bugs/a-rotten-disk-stopped-all-deletions.md) | Fixed | `TestADiskThatKeepsSpoilingFilesDoesNotStopTheOthersDeletions` |
| Later | [A script caught its planted bug only by luck](bugs/a-script-caught-its-planted-bug-by-luck.md) | Fixed | `TestPlantedBugsAreCaught` |
| Later | [The second disk to die in a fill was never written off](bugs/a-second-dead-disk-was-never-written-off.md) | Fixed | `TestASecondDeadDiskIsWrittenOffThoughAVerdictOnItWaits` |
| Later | [A second reboot passed for done](bugs/a-second-reboot-passed-for-done.md) | Fixed | `TestADrainOfNodesThatHaveAllRestartedAwaitsAnotherRestart` |
| Later | [A second `recover --lose-data` acted, and said "Nothing to do"](bugs/a-second-recovery-said-nothing-to-do.md) | Fixed | `TestABacklogIsTakenBackOnlyFromTheLastMirrorOfItsHistory` |
| Later | [A short farm never masked a dead board](bugs/a-short-farm-never-masked-a-dead-board.md) | Fixed | `TestASickBoardIsMaskedBehindAStandingBacklog` |
| Later | [A readout with a slow disk let its feeders drop events that no readout had recorded](bugs/a-sick-readout-gave-up-its-witness.md) | Fixed | `TestAReadoutWithASickDiskLeavesTheOthersTimeToBearWitness` |
| Later | [A skip of the run numbers dropped the hold on the coming run](bugs/a-skip-of-run-numbers-dropped-a-hold.md) | Fixed | `TestASkipOfRunNumbersHandsOnWhatWasOrderedForComingRuns` |
| Later | [A spare store blocked the end of a fill](bugs/a-spare-store-blocked-a-fills-end.md) | Fixed | `TestAFillEndsWithASpareStoreInPlaceOfALostRack` |
| Later | [A spare took a drained readout's place](bugs/a-spare-took-a-drained-readouts-place.md) | Fixed in part | `TestASpareThatStandsByWaitsOutADrain` |
| Later | [Freeing went on beside only copies that a bucket could not read](bugs/a-spoiled-file-in-a-bucket-passed-the-patrol.md) | Fixed | `TestAnOnlyCopyThatABucketKeepsBreakingOffIsALoss` |
| Later | [A stalled lease was blamed on all stores once the guilty one was back](bugs/a-stalled-lease-blamed-all-stores.md) | Fixed | `TestAStalledLeaseStaysWithTheStoreThatHasJustReturned` |
| Later | [`run start` counted stores that the farm could not reach](bugs/a-start-counted-stores-out-of-reach.md) | Fixed | `TestAStartCountsOnlyTheStoresThatTheFarmReaches` |
| Later | [`run stop` said "Nothing to do" beside a running run](bugs/a-stop-named-a-lost-run.md) | Fixed | `TestAStopEndsTheOpenFillThoughALaterRunIsLost` |
| Later | [A readout whose counter stood still was never masked](bugs/a-stuck-counter-was-never-masked.md) | Fixed | `TestAReadoutWhoseCounterStandsStillIsMasked` |
| Later | [A tail's renumbering dropped a coming run's payload (W2)](bugs/a-tail-dropped-a-coming-runs-payload.md) | Fixed | `TestATailHandsNothingOnToANumberThatIsSpokenFor` |
| Later | [A tail had neither its run's hold nor its move](bugs/a-tail-had-neither-hold-nor-move.md) | Fixed | `TestAHoldOfARunCoversItsTail` |
| Later | [A tail made `stage2 move` undo a mend (W1)](bugs/a-tail-made-a-move-undo-a-mend.md) | Fixed | `TestAMoveChoosesItsCodeByTheRunThatItMoves` |
| Later | [A test destroyed both mirrors](bugs/a-test-destroyed-both-mirrors.md) | Fixed | `TestARecoveryThatFollowsAnInterruptedOneSaysWhatItDid` |
| Later | [A test forbade an alarm that was true](bugs/a-test-forbade-a-true-stall.md) | Fixed | `TestACalibrationJobThatDiesCausesNoDeadTime` |
| Later | [A stop that waited for a feeder did not say so](bugs/a-waiting-stop-did-not-name-the-feeder.md) | Fixed | `TestASpareThatStoodByWaitsForItsFeederAtAStop` |
| Later | [A welcome gave a driver a wrong beam time](bugs/a-welcome-gave-a-wrong-beam-time.md) | Fixed | `TestTheFirstWelcomeAfterABootHasTheSitesBeamTime` |
| Later | [Two alarms outlasted a loss that was mended](bugs/alarms-outlasted-a-mended-loss.md) | Fixed | `TestNothingCountsAsDestroyedOnceLostArchivesHaveReplacedIt` |
| Later | [An added disk took the name of a disk that had only changed ports](bugs/an-added-disk-took-a-moved-disks-name.md) | Fixed | `TestAnAddedDiskDoesNotTakeTheNameOfOneThatHasOnlyChangedPorts` |
| Later | [An empty ledger denied that a menu was stored](bugs/an-empty-ledger-denied-a-menu.md) | Fixed | `TestAStaleLedgerDoesNotDenyThatAMenuIsStored` |
| Later | [A command with nothing to do closed the way back](bugs/an-idle-command-closed-the-way-back.md) | Fixed | `TestACommandWithNothingToDoLeavesTheWayBackOpen` |
| Later | [An image on an overlay passed as lasting storage](bugs/an-image-on-an-overlay-passed-as-lasting.md) | Fixed | `TestEventsAreNotFreedIntoAnImageOnAnOverlay` |
| Later | [A readout's old disk brought a lifted mask back](bugs/an-old-disk-brought-a-mask-back.md) | Fixed | `TestAnOldDiskDoesNotBringALiftedMaskBack` |
| Later | [An outdated site file started real boards under the toy's menu](bugs/an-outdated-site-file-chose-the-toys-menu.md) | Fixed | `TestAnOutdatedSiteFileStartsNoRealBoardsUnderTheToysMenu` |
| Later | [An outdated site file masked another readout's boards](bugs/an-outdated-site-file-masked-other-boards.md) | Fixed | `TestControlsSiteSaysWhichBoardsAReadoutHas` |
| Later | [A readout that gave up on its feeder passed for one whose feeder had ended](bugs/an-unfed-end-passed-for-a-feeders-end.md) | Fixed | `TestAFillThatReadoutsEndUnfedOneByOneStillAwaitsItsFeeders` |
| Later | [An unfed spare ended a stopped run](bugs/an-unfed-spare-ended-a-stopped-run.md) | Fixed | `TestASpareThatStoodByWaitsForItsFeederAtAStop` |
| Later | [An unproved all-clear was counted as segments (U5)](bugs/an-unproved-all-clear-was-counted-as-segments.md) | Fixed | `TestAnUnprovedAllClearIsNotCountedAsMissingCopies` |
| Later | [Another menu's rule hid a fallback](bugs/another-menus-rule-hid-a-fallback.md) | Fixed | `TestAMenuThatWaitsKeepsItsFallbackInAnotherMenusBlock` |
| Later | [A calibrator could forge a payload that no answering store had](bugs/calibrator-could-forge-a-payload.md) | Fixed | `TestACalibratorCannotStoreOtherBytesAsAPayloadThatNoStoreHas` |
| Later | [Dead time passed for the beginning of a late unmask](bugs/dead-time-passed-for-an-unmask.md) | Fixed | `TestDeadTimeDoesNotPassForTheBeginningOfALateUnmask` |
| Later | [Feeders of version 1 missed two rules](bugs/feeders-of-version-1-missed-two-rules.md) | Fixed | `TestAFeederOfVersion1ThatWaitsForARunCountsAsPointedAtTheReadout` |
| Later | [Freeing stalled after a step of the clocks](bugs/freeing-stalled-after-a-step-of-the-clocks.md) | Fixed | `TestBlocksComeOfAgeThoughTheClocksHaveBeenSetBack` |
| Later | [Feeders that returned after a stop was cut short were not asked for their marked events](bugs/marked-events-were-not-asked-for-again.md) | **Open** | See T7 |
| Later | [A move or a numbered start was tried with another run's payloads (H3)](bugs/menus-were-tried-with-another-runs-payloads.md) | Fixed | `TestAMoveIsTriedWithItsOwnRunsPayloads` |
| Later | [A test's stores never read a release again](bugs/model-stores-never-read-a-release-again.md) | Fixed | `TestAMenusVersionFollowsTheReleaseThatItsNameMeans` |
| Later | [Nodes lost a leader that had just moved](bugs/nodes-lost-a-leader-that-had-moved.md) | Fixed | `TestCallerFindsAMemberThatMovedBeforeTheLeaderDied` |
| Later | [`ok-to-stop` counted a rack that the farm could not reach](bugs/ok-to-stop-counted-a-rack-out-of-reach.md) | Fixed | `TestStoresMayNotStopIfAFarmNodeCouldThenReachOnlyOneRack` |
| Later | [`ok-to-stop` took an unheard node for dead](bugs/ok-to-stop-took-an-unheard-node-for-dead.md) | Fixed, but see H9 | `TestANodeThatOnlyControlMissesMayNotStopIfTheBeamNeedsIt` |
| Later | [One failing folder made a disk flip between faulty and sound](bugs/one-failing-folder-made-a-disk-flip.md) | Fixed | `TestADiskThatTakesSegmentsStaysSoundThoughAnotherFileKeepsFailing` |
| Later | [One refused payload made a block drop its sound ones](bugs/one-refused-payload-dropped-the-others.md) | Fixed | `TestARefusedPayloadCostsABlockNoneOfItsOthers` |
| Later | [`node retire` took what the beam needed](bugs/retire-took-what-the-beam-needed.md) | Fixed in part | `TestAStoreIsNotRetiredIfTheBeamWouldNeedADrainedRack` |
| Later | [Retiring a hung disk failed with a false cause](bugs/retiring-a-hung-disk-gave-a-false-cause.md) | Fixed | `TestARetirementThatAHungDiskHoldsUpSaysSo` |
| Later | [Eight stragglers stopped a node, however many workers it had](bugs/stragglers-borrowed-every-slot.md) | Fixed | `TestEveryWorkerCanBorrowASlotAndNoLoanKeepsASliceWaiting` |
| Later | [The API ignored or invented parts of a call](bugs/the-api-ignores-parts-of-a-call.md) | Fixed | `TestARequestIsUnderstoodWholeOrRefused` |
| Later | [`transfer trust` accepted another destination's bare mount point](bugs/trust-accepted-a-bare-mount-point.md) | Fixed | `TestOtherStorageIsAcceptedOnlyByItsURL` |
| Later | [Two processes seemed to be one that kept restarting (U5)](bugs/two-processes-seemed-one-that-kept-restarting.md) | Fixed | `TestTwoProcessesUnderOneNameAreNotANodeThatKeepsRestarting` |
| Later | [With no spill, a tail did not wait for the other feeders](bugs/with-no-spill-a-tail-did-not-wait.md) | Fixed in part | `TestWithNoSpillAReturnedFeedersEventsWaitForTheOtherFeeders` |
