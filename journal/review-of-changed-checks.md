# A review of the checks that changed with the fixes

A check that is changed after it has failed can hide the bug that it had found. So a reviewer who had written none of these changes read each of them, and asked what the old check caught that the new one lets pass. The review covers every existing test that changed between `b2c413b` and `f5386dbc`, and the older changes that are listed as F6. A verdict comes from reading, unless it says that something was run.

## The calibration job that dies

`TestACalibrationJobThatDiesCausesNoDeadTime` used to forbid `stage2_stalled` altogether. It now allows the alarm if a task was out at every look in the 5 s before the alarm began ([the bug's entry](bugs/a-test-forbade-a-true-stall.md)).

**It hides no bug, but it is slightly less strict than before.** The old demand was wrong, since the manual defines the alarm as 6 s with work waiting and none done, and that was the case. The demand was there to show that a wait for a payload is no stall. No task is out during such a wait, so a false alarm still fails the test.

The test looks only at the start of an alarm. If a true alarm begins during a slow set-up, and then wrongly stays on through the wait for the payload, it passes. `TestAStallOfStageTwoEndsOnceAllItsWorkWaitsForAPayload` has since closed that gap. It raises the alarm with a task out, then reports for a minute that every segment waits for a payload, and demands that the alarm ends and does not return.

The delay that the test met is real. A node verifies its whole release again for each new payload, so on crowded cores a sound site can raise this warning. That belongs with the slow arrival of large releases (K49).

## The simulation

| Change | Verdict |
|---|---|
| `payloadAskedFor` follows a payload to its run's new number, when a tail has passed over the number that the job named. | **It is less strict than before, and would hide a bug.** Only the half that permits a payload follows the new number. The half that demands a confirmed payload, `covers`, still compares the old one, and so demands nothing of a renumbered run. If control dropped that run's payloads, its blocks would fall back and the schedule would pass. Control has had a bug of this kind, which a tester found on real processes. To restore the check, use `c.renumbered(r.Run) == run` in `covers` too. We ran 220 calibrated schedules with that change, and all passed. |
| Five planted bugs have new text. | **They are as strict as before.** Each makes the same fault in code that has moved or been reworded, and none was removed. |

## The hold

`TestAHoldStopsJudgingButNotArchiving` now commits its first task before the hold, where it used to commit during it. **It is as strict as before.** That commit was only the way to get a block to archive, and its success during a hold was the bug W3. The test still demands that the hold outlasts an election, that the archive's task is granted, and that the other segment waits. `TestAHoldOnAllOfStageTwoEndsItsLeases` has the old order, and demands that the commit is refused and that the work is done after the hold.

## Other tests

| Change | Verdict |
|---|---|
| `TestAFillGivesNoCommandToASiteThatIsTakingBeam` was deleted, and `TestAFillIsRefusedOnASiteWithARealRun` was added. | **It was less strict than before, although the code was right, and it has since been mostly restored.** The old test had a site file and a run under beam, and failed on any command. The new one had a finished run, and looked for two phrases in the history, so it would have passed a fill that first stopped a live run or stored a menu. A test with the old name now has a run that is still open, and demands that the history gains no command. Both use `--dir`, so a case with `--site` is still needed. |
| `TestAFillLeavesAloneARunThatNoFillBegan` was rewritten. | It is stricter. Two cases that were allowed are now refused, and a held backlog is refused as any real run is. |
| Two tests in `deferred_test.go` want their second block `complete`, and not `damaged`. | They are stricter. Their set-up writes a third copy of that block's segment, so the old value had recorded a loss as right. |
| `TestInventoryIsPagedAndWhatItLeavesIsOffered` and `TestSpentSegmentsAreDeletedLateOnlyWhileTheBeamWaitsAndThereIsRoom` repeat their orders to delete. | They are as strict as before. The ledger has always repeated those orders, and new tests cover an order that is not repeated. |
| `TestARecoveryThatFollowsAnInterruptedOneSaysWhatItDid` destroys the disks that have no mirror. | It is as strict as before. Its demands are unchanged, and the layout on which it failed had no mirror left, so the refusal was true. It no longer meets, by chance, the layout with just one mirror left. |
| `TestAPayloadNeedsTwoRacksAndAKnownNameAndRun` names an impossible run in place of run 3. | It is looser on purpose, and hides no bug. The refusal of a coming run's number was part of W3. |
| The ledger's rig for payloads passes versions and moves on. | It is as strict as before. It models more of a farm node, and no wanted value changed. |
| Control's tests of a start have readouts that answer. | They are as strict as before. A start now asks the readouts, and every refusal that they demanded is still demanded. |
| `checkCatalogue` skips a destination's marks. | It is as strict as before. Only the new files under `.kestrel/mark-` are skipped, and they belong to no run. |
| The checker's page says that a good block must have collisions. | Only the page changed. The checker already demanded that. |
| `TestAnEventThatIsTooLargeIsShownToTheReadout`, its twin in C, `TestWhatASheetSaysOfAnEvent`, `TestAReleaseReachesOnlyItsOwnFiles`, `TestAMenuThatNobodyChoseReplacesNoneAndJudgesNoOutsideBoards`, `TestTheSelectedEventsOfKeptResultsAreExportedOnce` and `TestNodesMayStopOnlyIfTheRestCanTakeTheBeam` changed. | Each keeps its demands, and gains a demand or a case. |
| Tests of masks at a start, volumes in doubt, the table of payloads, stage two, menus' files, a release's watch and sealing call functions that have changed. | They are as strict as before, with the same wanted values. |
| `TestAMajorityAlwaysHasAWayOnAndOnlyFromTheNewestLog` has more kinds of member, and accepts any founding under which some member has the newest log. | It is stricter. Among the old kinds of member a log belonged to one founding, so their demand is the same. Only the new kinds can have one log under two foundings. |
| `TestARecoveryOnTwoEmptyRacksSkipsNumbersAndSaysWhy` demands that the recovery gives up no commits, where it had demanded the opposite. | It is stricter. The old value had recorded a bug as right, which lost runs whose disks were only late. The test now also demands that returning disks make the ledger stale. |

## Older changes (F6)

### The simulation's six excuses (K70)

| Excuse | Verdict |
|---|---|
| `hadNoSayInEnd` excuses IDs past a fill's end that only a masked readout has (K4). | **It hides a bug.** Every event that enters a readout is promised a decision, and the loss has been shown on real processes (W8). Once the product gives those IDs a run, delete the function and its use in `stranded`. |
| `exposePage` excuses the segments of a page that has lost every copy (K1). | **It hides a bug.** Those segments are intact on two racks, so the loss is larger than its cause (L13). Once the ledger takes them back from the stores' offers, delete `pagesAway`, `notePagesInUse` and `exposePage`. |
| `shownAsDestroyed` excuses a run's record from listing the mask of a destroyed verdict (K19). | **It hides a small untruth.** The excuse is narrow, since the event must be both exposed and shown as destroyed, and no event is lost by it. But `docs/promises.md` says that `mask_exceptions` list every other event whose mask differs. To restore the check, record the mask before the verdict can be lost, and call `maskOnRecord` for every decision. Until then the manual should state the exception. |
| `expectStop` allows the boards 30 s after a step of the clocks, if only absent readouts have kept the time (K53). | **It is looser, and hides nothing beyond a stated limit.** The dispatcher cannot hear an absent readout, so this is the case in which no readout has kept the time. The boards must still stop within 30 s, and the run's end is still checked. |
| `noteSurplusDeleted` excuses a surplus copy that is deleted just after two other racks have lost theirs. | **It is looser, and hides no bug that can be fixed.** It applies only while the ledger has not heard of either loss, and any confirmation is older than the deletion that rests on it. It does not excuse an old order that is carried out after the ledger has heard, which was L5. |
| `noteDropped` blames no mask before any mask was due. | **It hid a real loss, which has since been fixed.** The narrowing itself is right, because the missing fragment was not the masked board's. [The loss](bugs/a-lagging-feeder-was-never-waited-for-again.md) now has tests of its own in `lagging_test.go`, so nothing needs to be restored. |

The commit that excused the surplus copy also loosened two checks of time. `leaderMustGuessTime` lets a command begin in the past if a leader with a stepped clock has heard no dispatcher, and `ended` lets a stop come early if the beam time may be lost. **The first hides a bug (W11),** because such a leader could wait or refuse. To restore the check, remove `leaderMustGuessTime` from `notPast`. The second matches the stated limit on clocks.

### The rest

| Change | Verdict |
|---|---|
| The ranking of idle builders was held back while two schedules failed, and then returned (K71). | **It is as strict as before.** No seed was dropped by these commits. One failure was fixed in the product, with a test, and the other is K53 above. New seeds have failed about once in 2,000 to 4,000, so a pass of CI's 2,400 fixed schedules does not show that no bug is left. |
| A fill accepts early prescales after a wait of 0.4 s behind a queue, where it demanded 0.8 s (K72). | **It is looser, and it hides a cost.** The check was fitted to the new ladder, and the manual was changed with it. It still fails prescales that act with no queue, so the brief's promise is checked. But nothing fails when a shortage of about a second drops low-priority events that used to wait and be judged. To restore it, keep only the first term of `fellBehind`. The ladder would then have to climb later, which had used most of the readouts' memory. |
| A fill's upper bound on passed and saved events rose by the number of masked events (K73). | **It can hide a bug.** The old bound was wrong, since a line can select more without a board. But `auto-mask.yaml` allows 36,000 of its 45,000 events to be masked, so a menu that saved every unmasked event could pass. Fills with no mask are checked as before. To restore it, sum the blocks' shares whose setting has no mask, and hold their counts to the old bounds. |
| The release's trial has 160 s of beam in place of 120 s (K74). | **It is as strict as before.** Its demands are the same and hold for longer. That the release still reached no node is in the known issues, so the trial must not be cited as showing that one arrives. |
| `TestAReadoutsLimitAllowsAsMuchInFlightAsItTakesToMeetIt` was deleted with its fix (K75). | **It hid a weakness that is still there.** We ran the deleted test at `ae46d101`, and it fails. With 2 s of buffer, `roomInFlight` allows a limited readout about 0.42 s of work, so attempts that take 0.45 s leave it idle for part of the time. Shorter slices make that rarer, but slow writes can still cause it. It has not been shown again on real processes. The test has since been restored as an expected failure under T9, with the name `TestOpenBugAReadoutsLimitAllowsTooLittleInFlightToMeetIt`. |
| A test's busy event became large on every board (K76). | **It is as strict as before, and hides no bug.** We ran the old input, and it fails because it is wrong. It makes the whole event about a tenth larger, and the manual calls an event busy only if it is half as large again as the median. `busyEvents` goes by the event's whole size, so a few large boards are enough if they reach that. The case of one large board is still tested for events that are built in two steps. |

## What followed

`covers` now follows a renumbered run, and the simulation's schedules pass with that. The other checks that this page asks for now stand as follows.

| Check | State |
|---|---|
| `hadNoSayInEnd` (K4) | The excuse is deleted, and [the bug is fixed](bugs/a-masked-readouts-last-events-were-in-no-run.md). The test of a masked readout's last IDs now has holes and a real jump. |
| `shownAsDestroyed` (K19) | The excuse is deleted, and [the bug is fixed](bugs/destroyed-verdicts-lost-their-masks.md). |
| `dropsMayBeForgotten` (K45) | The excuse is deleted, and [the bug is fixed](bugs/a-successor-forgot-dropped-packets.md). |
| `leaderMustGuessTime` (K15) | It gave way to `stepLooksLikeLag`, which now excuses only a leader that started during the fill. [What remains](commands-wait-for-evidence.md#a-witness-that-the-proof-had-left-out-k15) is an open bug with a test. |
| `record outlasts its page` | `TestRecordsOutlastTheirPage` demands it. It had never been seen, because of [a real bug](bugs/a-power-cut-took-the-stores-lists.md). |
| The fill's bounds under a mask (K73) | They are restored for the events that have no mask. `TestEachExpectationCanFail` has a fill that the loose bound had passed. |
| The fill's wait before early prescales (K72) | It is not restored, and its cost is an open bug under T9, with `TestOpenBugAShortageOfASecondShedsEvents`. We tried a ladder that waits for a backlog of 0.9 s. That shortage then shed nothing, but all 15 cases of the two tests of a timely climb failed. A short shortage begins just like a lasting one. |

## Later changes

These verdicts cover the changes below, as they stood at `55ac5f6d`. All come from reading, and nothing was run.

| Change | Verdict |
|---|---|
| The script `a-new-leader-trusts-its-own-clock` cuts control off for 6 s in place of 3.5 s. | **It is stricter for its planted bug, and hides no bug.** The planted bug and the check that catches it are unchanged, and the script must still pass without the bug. The longer cut forces the leader to meet the mask before it has heard the dispatcher. A sound leader refuses after 2 s without news, so the script now probably shows that refusal, and no longer a mask that waits and is then placed. |
| `moveOrdered` allows a run's move in the late runs that follow it. | **It is looser on purpose, and hides no bug.** The manual now says that a move covers the tail. The allowance ends at the next run that is not late, never leaves the fill, and holds only for the menu that was ordered. As before, the checker permits a move and does not demand one. `TestAMoveOfARunCoversItsTail` demands it. |
| `holdRun` also resumes a drained run while some run is still held. | **It is as strict as before.** It is the shifter's action, and no check changed. The shifter names only its own run, so a tail that no resume can reach stays held. The repeats could cover for a first resume that missed the tail, but `TestAHoldOfARunCoversItsTail` demands that one is enough. |
| `covers` in `payloadAskedFor` follows a renumbered run. | It is stricter, and is the repair that this review asked for. |
| `exposePage` excuses a segment only if no store in use has saved its record. | **It is stricter.** It used to excuse every segment of a lost page. A segment whose record is lost in the page and in every list is still excused, which is the stated limit. The checker reads the lists with the product's own decoder, so a store that never saved its records would bring back the old excuse unnoticed. Nothing demands that `record outlasts its page` is ever seen, and such a demand would close that gap. |
| `TestWhatOnlyAMaskedReadoutMarksIsNoEvent` became `TestAMaskedReadoutsLastIDsAreDecidedUnlessItsCounterHasJumped`. | **It is as strict as before, but its second case can hide a remainder of W8.** The old test demanded that real events get no decision. The new one demands exact IDs in both cases, and also that the run does not grow. But its jump is only a hole that is set by hand, under a counter that is right. `maskedAstray` takes any hole since the last boundary for a jump, even one past the fill's end, so a masked readout with a sound counter and a hole still has its last events in no run. The test also has no case for the admitted cost, a counter that is slightly ahead and adds false dead time. |
| The dispatcher's rig reports a memory that is 70% full when a spill is wholly full. | **It is as strict as before.** Three older tests fill a spill wholly, and each demands that no readout is skipped under pressure. With an empty memory they would now feel no pressure, and would prove nothing. At 70% `spillPressure` gives 1, as before, and the memory stays below its own limit of 75%. A new test covers a full spill beside a nearly empty memory. |
| `TestTwoStepsKeepWhatOneWouldAndFetchLess` and `TestASlowReadoutSendsOnlyTheBoardsThatEventsNeed` count the witness. | **They are as strict as before.** The counts are still exact, and rise by one fragment for each event. The wanted verdicts and kept bytes are unchanged. Event 6 now reads board 3 in place of board 0, which has become the witness, so it still needs a second board that was not fetched. |
| Two tests of a destroyed page in `pages_test.go` destroy the stores' lists too. | **They are as strict as before.** Their demands are unchanged, and it now takes both losses to reach the state that they test. `pagerecall_test.go` has the old fault, with the lists intact, and demands that the whole backlog is judged. |
| `TestOnlyAPageWhoseSegmentsAreAllPresentIsConfirmed` wants `WithoutRecords` in the report. | It is as strict as before. It still compares the whole report, and its two lists do lack records. |
| The tests' S3 server sends `NoSuchKey` in the body of a 404. | It is as strict as before. Real servers send that body, and no demand changed. `TestAGatewaysOwn404IsNoLoss` covers a 404 without it. |
| `TestAStoredMenuWithoutStageTwosFingerprintsGetsThemBeforeItIsPutInForceAgain` replaced a test that demanded a refusal. | **It is less strict than before, although the code reads as right.** The refusal was wrong, and the new test demands exact fingerprints and a refusal of changed algorithms. But it looks only at the text that `readmitMenu` returns. If `runnableWith` did not store that text, the menu would come into force without its fingerprints and the test would pass. No test names `CompleteMenu` or its entry in the history, and this one does not reach the refusal that remains, for a fingerprint that cannot be taken. To restore the check, put such a menu in force, read its fingerprints back after an election, and add a case for that refusal. |

`TestTheFingerprintsThatAStoredMenuLackedAreStoredWithIt` has since been added. It reads the completed fingerprints back from the leader, and demands the refusal that remains.
