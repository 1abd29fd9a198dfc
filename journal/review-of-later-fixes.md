# A review of later changed checks, and of proofs

This continues [the first review](review-of-changed-checks.md), from `d83a09d` on. Each reviewer had written none of what it read. A verdict describes the code as the reviewer saw it, and several led to the fixes that [the last section](#what-followed) lists.

## Recovery and stores

| Change or proof | Verdict |
|---|---|
| `TestEveryVersionStillOpens` leaves "runs skipped" out of its count | It is as strict as before. The test empties every store, so the skip is the intended behaviour, and the four stored entries must still be there. |
| Three tests of a destroyed page clear its prints | They are as strict as before, and hide nothing. No assertion has changed. With the prints left in, the two that count files fail because every segment gets judged, and the third no longer has destroyed sources to report. One gap is left: no test of the ledger has a page with prints whose group cannot be proved. |
| `TestASegmentIsJudgedWithoutItsPageAndItsLists` is a plain test | It is stricter, with overlaps, a loser, two pages and an election. Its former case also ends with no damaged block on the new code. |
| `TestADiskThatIsAddedBeforeARemovedOneIsForgottenJoins` is a plain test | It is stricter. It goes through the store's call, demands that the new disk gets data, and checks that a disk in the old place is not taken for a new one. It covers a retired store only, although the fix also forgets one that is written off. |
| `TestADiskThatDiesInAPowerCutIsWrittenOff` became `...UnlessItMayHaveALastCopy` | It is not as strict, and hides a case. The new test adds 60 blocks of beam after the cut. The former case has no block after the cut and no missing ID, and on the new code it still leaves the disk `present`. `tookNothingUnclaimed` refuses whenever the fill's blocks end before the moment at which the leader noticed the silence. The former case should stay as an expected failure until it passes. |
| K7: a surplus copy is deleted as two others vanish | The proof holds. Any rule that deletes has a last message from the other two stores, and the loss equals that of two racks a moment later. Its last sentence is true only of finished blocks, since `archive_copies: 3` gives parked events no third copy. |
| K9: a lesser verdict when no readout has the record | The proof holds where the stores, the readouts and control all lack any record of the result. The paragraph on disks that all hang is a reasoned choice, and no proof. "Every readout with a sound disk has recorded it by then" assumes that another readout exists and has heard of the release at the same time, which fails for a lone, paused or cut-off readout. |
| K18 and W10: a run's number is used twice | Both proofs hold, for a clock that is set back and for a number that a caller asks for. They do not cover all that is left. When stores return on old disks, rather than empty ones, `recover --lose-data` makes no skip, and readouts know only the fill's number. A number that `run next` gave is then used again, with a right clock and no caller. A skip after every recovery that loses commits would mend that. If old disks leave no sign of any loss, the proof's argument does apply, but the README does not list that case. |
| K54: a recovery waits beside an empty store | The proof holds. The stores that answer say the same in both histories, and in one of them the silent machine has the only record of a run. |
| K55: a disk that died in a power cut waits if an ID is missing | The proof shows that control cannot give the all-clear. It does not show that blocks and the fill must wait for a person. A write-off can be undone: the missing IDs could close as dead time that is in doubt and cannot be freed, as they do after the loss of two racks, and a late result would fill them. Waiting is therefore a choice. Nor does the proof cover the case above, in which no ID is missing. |
| L14: a revocation is unknown on empty disks | The proof holds for control and two racks on empty disks, but the code gives way sooner. If control has an old ledger, any one node that should keep the list is enough, even a farm node with an empty disk while every store is off. A revoked user could then read the status. That can be told from a new site, and control could wait for the stores, as it does beside a blank ledger. |
| L13: a segment whose page and lists are lost | The proof holds for what it claims, which is a segment whose rival for the same IDs is destroyed. The code gives up on more. One destroyed segment costs about 47 others that have no rival, and smaller groups or a second sum would save most of those. A page from site version 1 could be given prints whenever it is read after `upgrade finish`. L13 should stay listed as open. |
| U7: a complete block can turn `damaged` | The reason holds. Once both racks are destroyed, calling the block complete would be untrue. |
| U7: a verdict that lacks boards is held back | The reason holds. A decision is final, and only a person can know that the lost disks will not return. |
| U7: a menu is refused only if too many nodes cannot run it | This is a sound choice, but no impossibility, so "cannot hold" overstates it. The stronger rule could be kept, at the price of letting one sick node stop a run, which the brief forbids. |
| U7: a stop does not wait for a feeder that never joined | The reason holds only if no readout has had a feeder. A single readout cannot tell the two cases apart, but control can when other readouts have taken beam, and it already uses that knowledge for a readout that has restarted. For that case the exception is a choice. |

## Masks, feeders and the simulation

| Change or proof | Verdict |
|---|---|
| `TestAMaskWaitsForTheMarksToReachItsCommand` gives its command 0.22 s earlier | It is as strict. The earliest time and every wanted value are the same, and `TestAMaskSparesTheEventsJustBeforeItsCommand` checks the new margin. |
| `TestAMaskedReadoutsLastIDsAreDecidedUnlessItsCounterHasJumped` has two holes and a real jump | It is stricter. The old jump was a hole under a sound counter, so it demanded the bug. The new test fails if `keptCount` allows everything, and it also passes with jumps of 50 to 500 IDs, so the jump of 600 was not chosen to fit the allowance. |
| The checker's `advanced` lets a mask's recorded ID differ from the answer | It is a little weaker, as the fix requires, and the new ID must still be in the record and after the command. The excuse is wider than it need be. It takes any fault up to the moment at which the beam reached the first ID, which may be minutes later, although the answer waits for 3.5 s at most. It also does not demand that the new ID is the earlier one. |
| A fill's `checkShares` leaves masked events out | It is stricter. The old upper bound grew by one for every masked event, so any mask switched it off. Masked events have no bound, as before. |
| The simulation's excuses `dropsMayBeForgotten` and `hadNoSayInEnd` are deleted | Both deletions make it stricter, and nothing takes their place. |
| `TestAFeederIsTakenBackAfterItHasSentEndWithNoStop` is no longer an expected failure | It is stricter, since it now checks the fragments and a repeated `end`. It replaces `Resumable` with a stub, so the real rule is checked only by the dispatcher's tests. |
| The dispatcher's rig really reopens a fill, the simulated readout passes on three new calls, and the test readout records `joined` | These only add behaviour, and no check is loosened. |
| `feeder/testdata/header.c` passes an empty text to `kestrel_take_welcome` | It follows the function's new argument, and the old checks are unchanged. |
| `TestOpenBugs` no longer lists the scripts of T4, W9 and U2 | Those cases could not fail, and each fix has a plain test. |
| A fill marks its transfer policy as rehearsed, and `TestRecordsOutlastTheirPage` is new | Neither changes an existing check. The other changes to the tests of the readout, the feeder and the dispatcher only add tests. |
| The new `TestAReadOfTheSpillIsPutOffIfTheDiskHangsAndNotIfItIsSlow` | It shows less than its name says, and missed a bug of the fix. It reads one batch from an evenly slow disk. A read of several batches, of which only some are slow, failed in 100 tries of 100. |
| The new `TestASuccessorBeginsALateUnmaskAfterAllThatAReadoutMayHaveDropped` | It is sound, but lacks the opposite case, and missed a bug of the fix. After the same faults, a mask that had been lifted 6 s earlier came back for 650 events. |
| The proof that a block can have two settings in turn (K16) | It holds for readouts that lose their disks. With their disks kept, it rests on the older argument that a cure needs a sync before every answer, which is a cost and not an impossibility. Asking the stores or the builders with a time limit would make the case rarer, but not remove it. The proof covers only an order that came late, while the simulation's `followed` excuses every flip in a drawn schedule with two dispatchers. By reading, that excuse also hides the mask that came back, so it should be limited to changes that really came late. |
| The argument that a late stop must leave an incomplete tail (T7) | It does not prove that no fix exists. It shows that every rule has some history with incomplete events. But if the absent readout has lost power, those events were never whole, so going on loses nothing there. It overlooks going on for a limited time, or while the spills are under half full, which would make the tail of a short cut whole. The bug is rightly still open, as a trade-off that has not been tried. |
| The proof that a lone readout's corrected counter must be refused (T10) | It holds within one fill, once the block of the jump has closed. It does not cover a correction that comes before any skipped ID has a decision, and it does not show that a person must start the new fill. |
| The argument about a feeder that lags too far (T7) | It holds only in that some lag is always too long. For the present bound it names a fix that was not tried, and says so. The expected failure shows the bug. |
| The later changes: `advanced` is narrowed, the excuse `shownAsDestroyed` is deleted, `stepLooksLikeLag` needs a leader that started during the fill, and the test of a standing backlog gives its speeds in percent | The first three are stricter, and the last has its old cases and one more. The two bugs that the new tests had missed are fixed, and each has a test. The excuse in `followed` is as wide as before. |

## Releases, payloads and movers

| Change or proof | Verdict |
|---|---|
| `TestCrashesCountWhileHangsHoldUpTheTrials` and `TestASickNodesStopsDoNotCountBesideAFewFatalEventsElsewhere` were deleted | **This is not as strict, and was not declared.** The commit "Name workers that die or spin" wrote a new test over their file, `internal/monitor/failures/crashes_test.go`. Both still pass unchanged, so the deletion hides no bug, but they must be restored. |
| `TestASwitchWeighsFarmNodesByTheirWorkers` replaces an expected failure | It is stricter. It keeps the farm, the load and the wait, demands the right answer, and adds the opposite case. |
| `TestASampleThatSavesNothingVouchesForNoMove` replaces an expected failure | **It is weaker, and part of the bug remains.** The old test asked the function that refuses a move. The new one asks only `Shift.Blind`, and no test checks that a blind move is refused. `Blind` also adds up all streams, so by reading, one event of a monitoring line vouches for any change to a rare protected line. That rest needs a fix or an entry in the known issues. |
| `TestAFillFromACopyOfTheSiteFileKeepsAwayFromItsDestinations` is no longer an expected failure | It is stricter, since an error now fails it too. Its site gained a folder, as every real site has. |
| `TestCopiesCountOnlyForTheStorageAndTheColumnsThatTheyWereMadeFor` names the URL that it trusts | It is as strict, and its demands are unchanged. The former call is now meant to be refused, which `TestOtherStorageIsAcceptedOnlyByItsURL` demands. |
| `TestWhatAWorkerHasStartedEndsWithIt`, `TestALibraryFindsThePlugInBesideIt` and the function `storeRelease` share their code with new tests | They are as strict. Their programs, waits and demands are unchanged. |
| `TestAStragglerBeyondTheLoansCostsNoSetUp` has one straggler where its first draft had two | This is acceptable. A second suspect starts a probe, whose set-up is intended, and the test now checks directly that the booth comes back. But no test of the booths had more events than a booth holds, which is where they had a bug. |
| The proof that a storm of failures must keep its shortcut (W5) | **It holds only in part.** Steps 1 and 2 are sound: a rule that is always right needs a clean process for each failure. So some case must remain for a threaded program in a long storm on a busy farm. But "no rule can pass both" tests is not shown: with 16 repeats in place of 8, the expected failure no longer fails. The proof overlooks two cures for most cases. The shortcut begins after 8 failures even with an idle farm and an empty buffer, where step 4 does not apply, and it could wait until set-ups have used a budget of time or the suspects press on the buffer. And a program that cannot be forked only because of an open file, as the test's own, could be forked if the child opened that file anew. W5 should count as open, with a fix left to try. |
| `TestAPlugInComesFromThePatchThatIsSearchedFirst` has two more cases | It is stricter. Its first two cases are unchanged. |
| The proof that changed code cannot be noticed under a menu of `f2fe9f4` (W11) | It holds for a rule that has only the stored record. It overlooks that the old executable exists until the upgrade, and that an upgrade could wait for the drain and then refuse such a menu for new runs. That would leave no event undecided, at the price of one more command. The part on the built-in algorithms is a reasoned choice and not a proof, as it says. |
| The proof that no check on a node finds a model that faulty memory has changed (W6) | It holds for a copy that the algorithm has made in its own memory. It does not cover a mapped file or a faulty disk, and it says that a cure for the disk was not tried, so that part is still open. |

## The last changes

| Change or proof | Verdict |
|---|---|
| The checker's `advanced` takes only an earlier ID, and a fault up to 8 s after the command | It is stricter in both of the ways that were asked for, **but weaker in one case**. The window used to end when the beam reached the first ID, which can be as soon as 2.4 s after the command. A fault that begins between then and 8 s now excuses a wrong answer, although the answer waits for 3.5 s at most. The window should end when the command is confirmed, as in `checkMasksBegin`. No test of the checker covers this allowance. No bug is known to hide behind it. |
| The simulation's excuse `shownAsDestroyed` is deleted | It is stricter. The record must now have the mask of a destroyed verdict too. |
| The simulation's `stepLooksLikeLag` excuses only a leader that started during the fill | It is stricter. The new memory of steps draws no random number. The simulation notes each step at once, so it does not test the loop in which a real member looks at its clock. |
| `TestNoRunThatAReadoutKnowsIsForgottenOrNumberedAgain` demands a skip in place of run 3 | It is as strict, and the old demand was wrong, since the lost fill may have had a run 3. |
| `TestLostArchivesPastTheEndOfAFinishedRunGetALateRun` asks for the last run in place of run 3 | It is as strict, and follows from the same skip. The last run is the late one, of fill 1, with its three blocks. If it were missing, the last would be the lost run 2, which `wantComplete` refuses. |
| `TestAfterARecoveryOnEmptyRacksOnlyACallerMayGoOnCounting` first gives a start that is refused | It is stricter, and its other demands are unchanged. |
| `TestASickBoardIsMaskedBehindAStandingBacklog` gives its speeds in percent | It is stricter. The five old cases have the same values, and a sixth forbids a mask while the farm gains slowly. |
| `TestOpenBugs` no longer lists the script of T10 | It is stricter. That case passed whether or not the bug showed. Two expected failures in `internal/readout/feed` now show both halves of T10, and the README still lists it. |
| `TestCrashesCountWhileHangsHoldUpTheTrials`, `TestASickNodesStopsDoNotCountBesideAFewFatalEventsElsewhere` and `TestADiskThatDiesInAPowerCutIsWrittenOff` are restored | Their cases and demands are those of `d83a09d`. The first two pass, and the third is an expected failure again. |
| The list of site version 2's formats has new fields | It hides nothing. The fields are optional, and the ledger stores the changed parts as JSON. The list of version 1 is that of `b2c413b`. |
| The proof that a step back of the clocks can put a command in the past (K15) | It holds if every machine was off during the step, and it rightly calls the other cases open. **The fix is narrower than its description.** A leader that ran throughout still places a mask 10 s in the past if the test's step is 40 s, which the journal admits and the README's W11 does not. It does so too if a step of 10 s falls between the fill's order and its start, since `setBackSince` then finds the start on the clock that was already set. Both were shown in the ledger's test, and not on a site. |
| The proof that the boards must go on for 30 s after a stop (K53) | It holds if no monotonic clock spans the fill. But the bound of 30 s is a choice, and by the proof's own argument feeders that lag by more lose events from before the stop. The simulation's `beamTimeMayBeLost` also excuses more than is proved, since it ignores a leader or an absent readout that has kept the time. The README lists the delay under H9, **but no expected failure shows it**. |
| `TestTheAllClearCoversResultsPastTheEndOfAFinishedFill` also checks the status's count | It is stricter, and its demands on the all-clear are unchanged. |
| `TestAMoveWhoseSampleSavesNothingIsRefused` is new | It restores the check of the refusal that an earlier review found missing. The rest of that bug now has an expected failure, and is listed under W11. |
| All other changes to tests from `6861d1fb` to `18504a0f` | They only add tests, or have been reviewed already. No test was deleted, and no planted bug or seed was changed. |

## What followed

The two overwritten tests are restored. The former case of the disk that dies in a power cut is back, as an expected failure. The booths, the unevenly slow spill, the mask that came back, the missing skip and the blank node's word on revocations are fixed, and the checker's `advanced` now takes only faults before the command is confirmed. The rest of the guard of `stage2 move` is in the known issues. The simulation's `followed` has not been narrowed, and the cures that the reviewers name for W5, L13, K55 and T7 have not been tried.
