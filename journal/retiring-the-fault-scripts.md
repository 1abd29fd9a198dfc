# Retiring the fault scripts

The folder `faults/` had 271 Python files, with 13 rigs for starting a site. Most of the scripts showed one bug on real processes. CI ran three of them, and no verdict of theirs could fail it.
So a fixed bug was guarded only if it also had a Go test, and nobody had checked that those tests fail without their fixes.

We checked that, and then deleted the folder. The scripts that older entries of this journal name are in commit `f2fe9f4`. To list them, run `git ls-tree -r --name-only f2fe9f4 faults`.

## Options

| Option | Verdict |
|---|---|
| Run the scripts in CI | Not tried. Each needs up to eight idle cores, and some demand rules that have since been replaced |
| Trust the test that each bug's entry names | This would have left three fixes unguarded, as shown below |
| Revert each fix's commit | Not tried. Most commits have several fixes, and the code has moved since |
| Undo the core of each fix in today's code (chosen) | 91 edits for 67 bugs. They ran in under five minutes on three cores |

## Method

A model read every entry in `bugs/`, and chose the bugs that had a script and that lost events or gave a wrong decision. For each it wrote an edit of one line that undoes the fix.
A bug whose fix has several parts got an edit for each main part. Smaller parts were not undone, so the table does not show that every line of a fix is guarded.

Each edit was put behind a switch, and `go test -c -overlay` built them all at once. The guarding test then ran once with the switch off and once with it on.
The C header was edited in place, since its test calls the C compiler. **Every test below passed with its fix, and failed without it.**

## Three fixes had no guard

| Bug | Why its test passed without the fix | Now |
|---|---|---|
| [The API wrote off last copies](bugs/the-api-writes-off-last-copies.md) | The bug was that the API did not call the check, and the tests called the check directly | A new test goes through the API |
| [A fill stopped a live run](bugs/a-fill-stops-a-live-run.md) | The test also called the check directly | A new test goes through its caller |
| [An unheard store was retired under beam](bugs/an-unheard-store-counts-as-swept.md) | The test's farm node fell silent, so a later rule held the store back as well | The test now goes on with a farm node that is heard |

The first two were found by reading the tests. Only the edit showed the third, and all of the ledger's tests passed under it.

## Confirmed by undoing the fix

| Bug | The edit | A test that then fails |
|---|---|---|
| [a-backlog-in-another-shape](bugs/a-backlog-in-another-shape.md) | No packet waits on the shelf (`readout/feed/shelf.go`) | `TestABacklogOfAnyShapeLosesNothing` |
| [a-backlog-in-another-shape](bugs/a-backlog-in-another-shape.md) | A new lane has no last mark (`readout/feed/merge/merger.go`) | `TestABacklogWithAllMarksBehindLosesNothingOnALaneThatIsNew` |
| [a-backlog-in-another-shape](bugs/a-backlog-in-another-shape.md) | The shelf keeps its room (`readout/feed/shelf.go`) | `TestAShelfThatNeverEmptiesGivesItsRoomBack` |
| [a-burst-of-huge-events](bugs/a-burst-of-huge-events.md) | A burst is not a backlog (`readout/buffer/eventindex/catchup.go`) | `TestAFeederThatWaitsIsHeldBackInABurst` |
| [a-deep-backlog-on-one-copy](bugs/a-deep-backlog-on-one-copy.md) | No copy goes beside the buffer (`control/ledger/custody/repair.go`) | `TestAParkedSegmentsLostCopyIsMadeAgainUnderBeamWithADeepBacklog` |
| [a-deep-backlog-on-one-copy](bugs/a-deep-backlog-on-one-copy.md) | No room is set aside for repair (`store/segfiles/beside.go`) | `TestEveryDiskHasRoomForItsShareOfALostStoresBacklog` |
| [a-deep-backlog-on-one-copy](bugs/a-deep-backlog-on-one-copy.md) | Each store counts on the whole disk (`store/repairshare.go`) | `TestStoresOnOneDiskDoNotEachCountOnItsFreeRoom` |
| [a-drivers-outage-looks-sound](bugs/a-drivers-outage-looks-sound.md) | An outage leaves no lost ID in its blocks (`feeder/run.go`) | `TestEveryBlockOfADriversOutageGetsALostID` |
| [a-far-too-short-farm-never-parks](bugs/a-far-too-short-farm-never-parks.md) | The cost of fetching has no bound (`dispatch/sizer.go`) | `TestAFarmThatIsFarTooShortParksBeforeDeadTime` |
| [a-feeder-waits-at-a-standby](bugs/a-feeder-waits-at-a-standby.md) | A refused readout keeps its feeders (`readout/intake.go`) | `TestAReadoutThatControlRefusesSendsItsFeedersAway` |
| [a-fill-began-behind-its-mirrors](bugs/a-fill-began-behind-its-mirrors.md) | A start does not probe the mirrors (`control/usercalls.go`) | `TestAFillDoesNotBeginBeforeSlowMirrorsLetTheNodesHearOfIt` |
| [a-fill-stops-a-live-run](bugs/a-fill-stops-a-live-run.md) | `fill` ignores a run that it did not begin (`harness/fill/start.go`) | `TestAFillGivesNoCommandToASiteThatIsTakingBeam` |
| [a-flipped-bit-in-a-transfers-manifest](bugs/a-flipped-bit-in-a-transfers-manifest.md) | The checksum is not compared (`offline/transfer/manifest.go`) | `TestAnAlteredManifestIsNotReadUntilATransferHasMendedIt` |
| [a-flipped-bit-in-a-transfers-manifest](bugs/a-flipped-bit-in-a-transfers-manifest.md) | The manifest is replaced after a loss (`offline/transfer/mend.go`) | `TestAGarbledManifestStaysIfTheStoresHaveLostEvents` |
| [a-half-read-packet-pins-the-memory](bugs/a-half-read-packet-pins-the-memory.md) | Nobody waits for a packet that is arriving (`readout/feed/server.go`) | `TestAPacketThatIsSlowToArriveCostsNoOtherLanesPackets` |
| [a-jump-in-the-last-block](bugs/a-jump-in-the-last-block.md) | The end is not worked out after the last vote (`dispatch/marks/vote.go`) | `TestAReadoutThatIsOutvotedAtTheLastBoundaryDoesNotSetTheEnd` |
| [a-jump-in-the-last-block](bugs/a-jump-in-the-last-block.md) | The readout ignores that the fill ended at a boundary (`readout/follower/leftovers.go`) | `TestACounterThatJumpedInTheLastBlockLeavesNothingToBuild` |
| [a-jump-in-the-last-block](bugs/a-jump-in-the-last-block.md) | No mark inside the last block is refuted (`dispatch/marks/jump.go`) | `TestAFillEndsWhereTheSoundCountersDo` |
| [a-late-write-of-the-manifest](bugs/a-late-write-of-the-manifest.md) | The write has no condition (`offline/destination/bucketlock.go`) | `TestAWriteOfTheManifestThatLandsLateIsRefused` |
| [a-lost-manifest-hides-whole-runs](bugs/a-lost-manifest-hides-whole-runs.md) | Manifests are not copied to every store (`control/ledger/custody/repair.go`) | `TestTheLossOfStoresCostsOnlyTheBlocksThatHadNoOtherCopy` |
| [a-lost-run-comes-back](bugs/a-lost-run-comes-back.md) | A recovery does not note the stores that it missed (`control/ledger/knownruns.go`) | `TestTheParcelsOfALostRunWinNothingInAnotherRunOfItsNumber` |
| [a-manifest-on-a-bare-mount-point](bugs/a-manifest-on-a-bare-mount-point.md) | Damaged blocks are filed on any disk (`control/ledger/filer/filing.go`) | `TestBlocksThatClosedWithoutTheDisksReopenWithThem` |
| [a-manifest-on-a-bare-mount-point](bugs/a-manifest-on-a-bare-mount-point.md) | No earlier manifest stands in (`control/ledger/custody/standins.go`) | `TestAnEarlierManifestStandsInForOneThatIsDestroyed` |
| [a-mark-with-too-late-a-time](bugs/a-mark-with-too-late-a-time.md) | A mark's time is never doubted (`readout/feed/merge/checker.go`) | `TestAMarkWithTooLateATimeCostsOnlyItself` |
| [a-mark-with-too-late-a-time](bugs/a-mark-with-too-late-a-time.md) | A doubted mark is not corrected at a break (`readout/feed/merge/checker.go`) | `TestAWrongMarkBeforeABreakCostsOnlyItself` |
| [a-minority-of-readouts](bugs/a-minority-of-readouts.md) | A refused connection is no evidence (`dispatch/host/peers.go`) | `TestWithControlAndMostReadoutsStoppedTheRestGoOn` |
| [a-move-in-a-new-run-was-not-tried](bugs/a-move-in-a-new-run-was-not-tried.md) | Earlier runs add no sample (`offline/trial/move.go`) | `TestTheMoveOfARunThatHasJustBegunIsTriedOnTheRunBefore` |
| [a-repeated-command-acts-twice](bugs/a-repeated-command-acts-twice.md) | Tokens are not recognised (`control/ledger/commands.go`) | `TestARepeatedCommandDoesNotUndoAColleagues` |
| [a-replaced-machine-ousts-the-spare](bugs/a-replaced-machine-ousts-the-spare.md) | The other machine gets no trial (`control/admit.go`) | `TestTheBeamShowsWhichOfTwoMachinesHasAReadoutsCables` |
| [a-replaced-machine-ousts-the-spare](bugs/a-replaced-machine-ousts-the-spare.md) | A trial never fails (`control/cabled.go`) | `TestTheBeamShowsWhichOfTwoMachinesHasAReadoutsCables` |
| [a-replaced-machine-ousts-the-spare](bugs/a-replaced-machine-ousts-the-spare.md) | The leader forgets who has had fragments (`control/cabled.go`) | `TestTheBeamShowsWhichOfTwoMachinesHasAReadoutsCables` |
| [a-restart-overflows-the-ring](bugs/a-restart-overflows-the-ring.md) | A ring is not spilled early (`readout/buffer/eventindex/index.go`) | `TestWhileNothingIsReleasedARingKeepsRoomForARestart` |
| [a-ruinous-move-under-beam](bugs/a-ruinous-move-under-beam.md) | A fall among saved events refuses nothing (`offline/trial/move.go`) | `TestAMoveIsTriedOnTheEventsThatItWouldReach` |
| [a-salvaged-block-replaces-a-whole-copy](bugs/a-salvaged-block-replaces-a-whole-copy.md) | A last copy is passed over (`offline/transfer/block.go`) | `TestAWholeFileIsNotReplacedByWhatTheStoresHaveSalvaged` |
| [a-second-move-and-its-trial](bugs/a-second-move-and-its-trial.md) | The trial ignores earlier moves (`offline/trial/move.go`) | `TestASecondMoveIsComparedWithTheFirst` |
| [a-sick-nodes-panics](bugs/a-sick-nodes-panics.md) | One node's panic decides (`farm/stagetwo/judge.go`) | `TestAPanicAmongSoundEventsNeedsASecondNodesWord` |
| [a-silent-board-switches-a-line-off](bugs/a-silent-board-switches-a-line-off.md) | Failures on incomplete events count (`selection/judge/pool.go`) | `TestAFailureOnAnIncompleteEventCountsAgainstNoAlgorithm` |
| [a-slow-fingerprint-stalls-the-farm](bugs/a-slow-fingerprint-stalls-the-farm.md) | Judging waits for the node's check (`selection/judge/check.go`) | `TestTheBeamDoesNotWaitForTheCheck` |
| [a-slow-model-passes-the-switch](bugs/a-slow-model-passes-the-switch.md) | Silence is consent (`control/farmmenus.go`) | `TestTheFarmGetsTheTimeThatASlowCheckTakes` |
| [a-slow-model-passes-the-switch](bugs/a-slow-model-passes-the-switch.md) | A farm that is starting is not awaited (`control/farmmenus.go`) | `TestAFarmThatHasYetToCallHasNotConsented` |
| [a-stepped-clock](bugs/a-stepped-clock.md) | A feeder orders fills by their starts alone (`feeder/feeder.go`) | `TestAFeederThatMissedAFillsEndJoinsTheNextAfterTheClocksWereSetBack` |
| [a-store-starts-empty-beside-its-machines-data](bugs/a-store-starts-empty-beside-its-machines-data.md) | An empty folder keeps the port (`node/disks.go`) | `TestTheStoreWithDataStaysWhenItsMachineListsFewer` |
| [a-store-writes-under-its-mount-point](bugs/a-store-writes-under-its-mount-point.md) | The store ignores its note of the mount point (`node/mounts.go`) | `TestAStoreDoesNotStartUnderTheBareMountPointOfItsDisk` |
| [a-store-writes-under-its-mount-point](bugs/a-store-writes-under-its-mount-point.md) | An empty store takes writes at once (`store/serve.go`) | `TestAnEmptyFolderTakesNoWriteUntilTheLedgerHasAcceptedIt` |
| [a-store-writes-under-its-mount-point](bugs/a-store-writes-under-its-mount-point.md) | The ledger does not check the mount point (`control/ledger/upkeep/refusals.go`) | `TestAnEmptyStoreIsRefusedIfItsDiskMayBeMissing` |
| [a-store-writes-under-its-mount-point](bugs/a-store-writes-under-its-mount-point.md) | An emptied store is not checked (`control/ledger/mounts.go`) | `TestARetiredStoreDoesNotComeBackUnderItsBareMountPoint` |
| [a-time-a-little-too-late](bugs/a-time-a-little-too-late.md) | Only a leap in time is left out (`feeder/jump.go`) | `TestATimeThatIsALittleTooLateCostsOnlyItself` |
| [a-transfer-deleted-another-sites-file](bugs/a-transfer-deleted-another-sites-file.md) | Any outdated file is removed (`offline/transfer/unlisted.go`) | `TestAnEqualFileIsRemovedOnlyIfThisSitesManifestListedIt` |
| [a-transfer-ignored-unlisted-files](bugs/a-transfer-ignored-unlisted-files.md) | Unlisted files are not read (`offline/transfer/lastcopy.go`) | `TestALastCopyThatIsPutBackIsListedAgain` |
| [a-transfer-lists-less-than-its-folder-has](bugs/a-transfer-lists-less-than-its-folder-has.md) | Blocks that the ledger has lost are dropped (`offline/transfer/lastcopy.go`) | `TestALedgerThatHasLostBlocksDoesNotRewriteTheirManifest` |
| [a-transfer-lists-less-than-its-folder-has](bugs/a-transfer-lists-less-than-its-folder-has.md) | Only an archive with no stores is destroyed (`offline/transfer/lastcopy.go`) | `TestALastCopyThatNoManifestListsIsListedIfItIsIntact` |
| [an-address-is-handed-on](bugs/an-address-is-handed-on.md) | A store starts empty beside its old folder (`node/disks.go`) | `TestSeveralStoresWhoseAddressHasGoneToAnotherMachineDoNotStartEmpty` |
| [an-address-is-handed-on](bugs/an-address-is-handed-on.md) | The folder's lock is ignored (`node/disks.go`) | `TestAStoresFolderHasOneProcessAtATime` |
| [an-empty-disk-takes-a-moving-stores-number](bugs/an-empty-disk-takes-a-moving-stores-number.md) | An empty disk takes the guessed number (`control/ledger/upkeep/identity.go`) | `TestAnEmptyDiskNeverTakesTheNumberOfAStoreThatIsMoving` |
| [an-empty-machine-at-the-old-address](bugs/an-empty-machine-at-the-old-address.md) | An empty disk always replaces the store (`control/ledger/upkeep/identity.go`) | `TestAnEmptyMachineAtAMovedStoresOldAddressDoesNotKeepItOut` |
| [an-export-deletes-a-fuller-file](bugs/an-export-deletes-a-fuller-file.md) | The files are not compared (`offline/export/resume.go`) | `TestAFileThatHasMoreThanItsReplacementIsKept` |
| [an-indented-cut-with-a-tab](bugs/an-indented-cut-with-a-tab.md) | A tab is not a space (`site/yamlfile/whole.go`) | `TestAnItemThatIsIndentedTooFarIsRefused` |
| [an-unheard-farm-writes-to-an-unheard-store](bugs/an-unheard-farm-writes-to-an-unheard-store.md) | A silent farm writes to nobody (`control/ledger/upkeep/allclear.go`) | `TestNoAllClearWhileAnUnheardFarmMayWriteToAnUnheardStore` |
| [an-unheard-store-counts-as-swept](bugs/an-unheard-store-counts-as-swept.md) | A silent store takes no parcels (`control/ledger/upkeep/allclear.go`) | `TestNoAllClearWhileAnUnheardStoreMayHaveALastCopy` |
| [an-unheard-store-counts-as-swept](bugs/an-unheard-store-counts-as-swept.md) | A silent store is retired under beam (`control/ledger/upkeep/allclear.go`) | `TestAnUnheardStoreIsRetiredOnlyOnceEveryIDIsClaimed` |
| [another-model-file](bugs/another-model-file.md) | A node compares no fingerprints (`selection/judge/check.go`) | `TestTheSameExecutableWithAnotherModelIsRefused` |
| [another-model-file](bugs/another-model-file.md) | A judging process does not check itself (`selection/judge/selfcheck.go`) | `TestAModelThatChangesUnderARunningNodeIsNoticed` |
| [another-model-file](bugs/another-model-file.md) | The true set-up is not repeated (`selection/judge/selfcheck.go`) | `TestTheCheckLeavesAnAlgorithmsPackageVariablesAsTheyWere` |
| [another-model-file](bugs/another-model-file.md) | Mapped files are not compared (`selection/judge/selfcheck.go`) | `TestAMappedModelIsCheckedAtEachSetUp` |
| [another-name-hides-a-lossy-place](bugs/another-name-hides-a-lossy-place.md) | Places are compared by their text (`offline/transfer/losses.go`) | `TestAPlaceThatHasLostARunIsKnownUnderAnotherName` |
| [c-header-drops-an-ended-run](bugs/c-header-drops-an-ended-run.md) | A run that has ended counts as over (`examples/c-feeder/kestrel_feeder.h`) | `TestTheCHeaderKeepsItsRingInARunAndShowsAnOversizedEvent` |
| [disks-are-freed-into-memory](bugs/disks-are-freed-into-memory.md) | The stores count as in memory (`offline/transfer/outside.go`) | `TestEventsAreFreedIntoMemoryOnlyFromStoresThatAreInMemory` |
| [feeder-stays-at-a-refused-spare](bugs/feeder-stays-at-a-refused-spare.md) | A spare has no time limit (`feeder/connection.go`) | `TestInARunASpareThatGivesNoWelcomeIsGivenUp` |
| [flags-that-were-misread](bugs/flags-that-were-misread.md) | Leading zeros are kept (`cli/flagvalues.go`) | `TestANumberWithLeadingZerosIsDecimal` |
| [flags-that-were-misread](bugs/flags-that-were-misread.md) | A second value replaces the first (`cli/flagvalues.go`) | `TestOnlyAFlagThatChoosesDataRefusesASecondValue` |
| [freed-blocks-called-destroyed](bugs/freed-blocks-called-destroyed.md) | A freed block's lost archive counts as destroyed (`control/ledger/upkeep/allclear.go`) | `TestAFreedBlockStaysCompleteWhenTheStoresLoseItsDecisions` |
| [good-blocks-hid-a-failed-line](bugs/good-blocks-hid-a-failed-line.md) | Failed lines are not looked up (`offline/lumi/lumi.go`) | `TestABlockIsNotGoodForALineThatFailedInIt` |
| [late-marks-blind-the-ladder](bugs/late-marks-blind-the-ladder.md) | A mark's beam time stands for its arrival (`dispatch/beam.go`) | `TestTheBeamsRateIsSeenThoughItsMarksAreBehindTheClock` |
| [library-takes-a-wrong-mark](bugs/library-takes-a-wrong-mark.md) | A mark is never retracted (`feeder/jump.go`) | `TestOneWrongMarkCostsNoEvent` |
| [mask-after-a-jump-never-begins](bugs/mask-after-a-jump-never-begins.md) | A jump counts as the rate (`control/ledger/steering/beamahead.go`) | `TestAJumpOfTheCounterDoesNotPutOffAMask` |
| [masked-feeder-keeps-its-say](bugs/masked-feeder-keeps-its-say.md) | No lane counts as masked (`readout/feed/merge/masks.go`) | `TestAMaskedLaneHasNoSayInIDsOrDeadTime` |
| [masked-feeder-keeps-its-say](bugs/masked-feeder-keeps-its-say.md) | A readout that is cut off drops masked packets (`readout/feed/merge/masks.go`) | `TestOnlyTheNoiseOfAMaskedLaneIsDropped` |
| [new-disks-of-retired-stores-cast-doubt](bugs/new-disks-of-retired-stores-cast-doubt.md) | `node present` forgets that a store was emptied (`control/ledger/membership.go`) | `TestNewDisksOfRetiredStoresCastNoDoubt` |
| [one-bad-record-destroys-its-block](bugs/one-bad-record-destroys-its-block.md) | Nothing is salvaged (`control/ledger/custody/salvage.go`) | `TestABadRecordInALastCopyCostsOnlyItsEvent` |
| [one-bit-in-the-applied-index](bugs/one-bit-in-the-applied-index.md) | Any index passes (`control/quorum/applied.go`) | `TestAWrongAppliedIndexIsFound` |
| [repair-between-fills-keeps-the-room](bugs/repair-between-fills-keeps-the-room.md) | Surplus copies go in the list's order (`control/ledger/custody/trim.go`) | `TestAStoreThatReturnsGivesTheOthersTheirRoomBack` |
| [spilled-burst-is-never-built](bugs/spilled-burst-is-never-built.md) | A grant reads its whole range (`readout/buffer/read.go`) | `TestAPieceReadsOnlyItsShareOfTheSpill` |
| [the-api-ignores-parts-of-a-call](bugs/the-api-ignores-parts-of-a-call.md) | `next` ignores other keys (`proto/userapi/request.go`) | `TestARequestIsUnderstoodWholeOrRefused` |
| [the-api-lacked-the-commands-guards](bugs/the-api-lacked-the-commands-guards.md) | Control tries no move (`control/moves.go`) | `TestTheCalibrationExampleMovesThePeak` |
| [the-api-writes-off-last-copies](bugs/the-api-writes-off-last-copies.md) | The call skips the check (`control/usercalls.go`) | `TestTheAPIWritesOffNoStoreThatMayHaveALastCopy` |
| [the-store-that-stays-does-not-start](bugs/the-store-that-stays-does-not-start.md) | `--index` does not find the store's new port (`node/disks.go`) | `TestTheStoreThatStaysIsStartedByItsOwnNumber` |
| [the-store-that-stays-does-not-start](bugs/the-store-that-stays-does-not-start.md) | A retired store keeps its port (`node/disks.go`) | `TestARetiredStoreThatKeepsItsSegmentsGivesItsPortToItsNeighbour` |
| [two-histories-of-one-quorum](bugs/two-histories-of-one-quorum.md) | Eras are not compared (`control/quorum/era.go`) | `TestALongerLogOfAnOldReleasesEarlierFoundingTakesNoPart` |
| [two-transfers-both-free-a-run](bugs/two-transfers-both-free-a-run.md) | A transfer does not ask where its blocks are (`offline/transfer/free.go`) | `TestATransferSaysIfAnotherHasFreedItsBlocksElsewhere` |
| [units-after-a-shorter-file](bugs/units-after-a-shorter-file.md) | An empty store takes its neighbour's folder (`node/disks.go`) | `TestAnEmptyDiskAtAnUpgradeLeavesItsNeighbourItsFolder` |
| [up-forgets-the-old-cabling](bugs/up-forgets-the-old-cabling.md) | The copy has no scenario (`site/sitefile/file.go`) | `TestASavedSiteKeepsTheCablingOfItsScenario` |

Two of those failures are less direct than the rest. The test of the slow fingerprint hangs until its time limit. In the test of the moving store's number, a later guard refuses the empty disk, and the test fails on that refusal.

## Confirmed by planted bugs

These fixes have been replaced by simpler rules, so there is nothing left to undo. The simulation catches a planted bug in each new rule.

| Bug | Planted bug |
|---|---|
| [old-disks-in-two-racks](bugs/old-disks-in-two-racks.md) | "dead time beats a result that returns", and "a better result that returns is deleted" |
| [a-late-attempt-opens-a-final-block](bugs/a-late-attempt-opens-a-final-block.md), and its forms with a returning rack or an old copy | "a reopened block keeps its revision", and "a closed block takes no late attempt" |
| [a-rejected-readout-misses-the-stop](bugs/a-rejected-readout-misses-the-stop.md) | "a stopped run takes blocks that only one readout has" |

## Not confirmed

- The other scripts showed hangs, needless refusals, wrong alarms, wrong figures in reports, or faults of access control. Their entries name Go tests, but we did not undo those fixes.
- `step_is_undone_by_the_boot.py` showed a loss under a change that was then withdrawn, so it has no fix to undo.
- Three scripts showed bugs that are still open: `starved_readout.py`, `stalling_readout.sh` and `start_beside_hung_stores.py`. The first two have tests in `internal/dispatch` that are expected to fail. The third has no test.
