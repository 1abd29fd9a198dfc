# A review of the tests that the redesign changed

New rules for dead time, stops and masks made some tests of commit `f2fe9f4` wrong, and CI was rebuilt at the same time. A test that is rewritten together with the code can quietly become weaker.
So a model that had written none of those changes compared the tests before and after. Its own small changes, which are marked below, only add demands.

Most test files had also been renamed or moved. A script therefore compared them function by function, ignoring the renamed types, and the model read every remaining difference up to commit `e9fc407`.
It also read the checker's new rules shortly before they were merged. The verdicts come from that reading, and from the log of one full run of CI.

## What was too weak

| Check | What it let pass | Outcome |
|---|---|---|
| The checker, on an export of a block that was later revised | Missing or doubled events | Tightened by its author |
| The checker, on dead time in a revised block | An event that was shown as decided, and then as dead time | Tightened by its author |
| The checker, on a block's revisions | A revision that went back, two contents under one revision, and fewer `incomplete` events than before | Tightened by its author |
| The simulation, on a closed block | A fall in its number of kept results | Tightened by the reviewer |
| The simulation, on a late stop | Any delay, if some fill had ended without its feeder | Tightened by its author |

## What is as strict as before

| Change | Why |
|---|---|
| The system tests moved to `test/system` | Every test is still there, with the same limits and faults. Five also run on a real disk |
| The crew's tests expect other wording | Only the text of the banner and of the advice changed |
| Tests of epochs and of inherited segments are gone, and so are those that said that dead time never yields | The mechanism is gone, and [the rule is now the opposite](dead-time-yields.md). The new tests demand exact counts and revisions |
| Tests that wanted a losing segment to stay on disk | They now demand a kept result with the exact IDs, on two racks |
| Two tests of lost runs undo the skip in run numbers | They would otherwise no longer reach their case. Their demands are unchanged |
| Tests in which a stop waited for a readout | They have the same faults. They demand that the stopped run is whole and has exact IDs, and that the tail has all later IDs |
| Tests of where a mask began | The simulation now compares every decision with the record, under all faults. Before, it did so only in calm schedules |
| Tests of a ring's size use 1.15 times the length | The default ring is that much longer. The room that a restart needs is unchanged |
| `TestThePlanAgreesWithRealFills` states an MTU of 60,000 | That corrects an input. The manual at `f2fe9f4` gives this MTU for those machines, and the wanted figures and tolerances are unchanged |
| Tests of model files put another menu between their two | A change of cuts no longer sets an algorithm up again, so they need that to reach their case |
| The simulation has 2,400 schedules, and plants its bugs in one binary | 1,680 schedules are of the old kind, where there were 1,600. A planted bug must still fail a schedule that passes without it |
| The simulated operator repeats a write-off that was refused | No check changed |
| The script `what-was-never-judged-is-called-destroyed` keeps a readout away for 45 s in place of 20 s | A stop now waits 25 s longer, so the old script missed its planted bug. We ran the old timing too, and it passes, so the change hides no failure |
| The simulation blames no mask for a fragment that is missing before any mask was due | A feed that applies a mask too early still fails `TestAMaskedLaneHasNoSayInIDsOrDeadTime`. We tried that edit |
| The checker takes the mask of dead time from the run's record | A readout is excused only if every mask that the record allows for that ID covers all its boards |

No scenario file and no golden file was changed or removed.

## What is looser, on purpose

| The simulation now allows | When |
|---|---|
| A closed block stops awaiting results, or begins to | It may stop at any time, and begin only after a loss in two racks |
| A closed block changes otherwise | It had dead time and was not freed, its revision rises, and its dead time falls |
| Readouts end a fill at different blocks, and events past the stopped run are lost | Always. Nothing bounds the losses in a tail, although each of its IDs must be decided |
| A released event is shown as dead time, or ends with fewer boards | Stores in two racks have lost its every copy. For fewer boards, the disks were old or the operator closed the block. The better result must be kept |
| A command acts early or late | A clock was stepped and no node may have kept the beam time. A stop may also be early if feeders lagged and every readout lost power |
| A block has other IDs than the beam's | A driver guessed its boundary, and the block shows a loss |
| A late unmask makes events incomplete | Their readout was down, paused, slowed or cut off at any time in the schedule |

The last four belong to faults that the simulation did not draw before, and each matches a known limit of the product. Those for clocks and unmasks are wider than their limits, because they ask only whether the fault happened at some time in the schedule.

Two tests that were expected to fail are gone, although their limits remain. A fingerprint can still miss a change outside its examples, and an event can still time out only on a slow processor.

## What one narrowed check had shown

The check of dropped fragments was narrowed after seed 9007552 had failed it, and the cause was not known. We replayed that seed at `17f6fa5` with the wider check.

The missing fragment was not the masked board's, so the check had blamed the wrong thing. The readout's other feeder lagged by about 0.9 s. The first feeder, whose mask had not begun, filled half of its ring meanwhile, and the feed then stopped waiting for the late one, as it is meant to.

The replay also shows a loss that is larger than its cause. A late feeder is waited for again only once it is within a quarter of the buffer's time of the head.
So the head went on following the masked feeder alone after its mask had begun, and passed about 30 more events before the sound board's fragments came. That rule was already in `f2fe9f4`. It is still open, and has no test.

## CI

The queue runs every step of the old script, except the one for open bugs, whose verdicts could not fail. It retries nothing, and it fails if a listed test gives no verdict. The checker's seeds and lengths were not changed by the move.
In the full run, 18 tests were skipped in every step. They were expected failures, helpers, and tests that need a flag or published data files, so the private networks hid no test.

Three things differ:

- Each site has three to eight cores of its own, where it had a share of all 32. The limits are the same, so that is no easier.
- A package's tests see two cores in place of 32. The race detector may therefore meet fewer interleavings. The system tests still run it with a thread for each of the machine's cores.
- The queue deletes a failed job's folder, so a failed drill of the checker leaves only its output, and not its record.

## Scripts that no longer apply

These scripts were written against `f2fe9f4`, and are not in the project. A deliberate change stops each of them, so each needs a Go test with the same demand.

| Script | Why it stops | Go test |
|---|---|---|
| `finished_run_opens_again.py`, `late_attempt_reopens_a_final_block.py`; probably also `old_copy_reopens_a_final_block.py`, `returning_rack_reopens_a_final_block.py` and `returning_rack_is_awaited.py` | They forbid any change of a damaged block | `TestEachLateResultFillsDeadTimeAndRaisesTheRevision`, `TestFreeingSealsABlock` |
| `takeover_behind_a_rejecting_firewall.py`, `rejected_readout_is_fed_past_stop.py` | They count the tail's losses | `TestAReadoutBehindAFirewallThatRejectsCostsTheRunNoEvent`, which is as strict only for the stopped run |
| `empty_fingerprint.sh`, `stage_two_model_has_no_fingerprint.py`, `stage2_payload_unchecked.sh`, `switch_to_a_menu_that_cannot_start.sh` | Upgrade | `TestAdmission`, `TestAWrongModelUnderStageTwosConstantsJudgesNothing` |
| `stage_one_overruled.sh` | Upgrade | `TestAnEventThatNoLongerPassesStageOneGoesToDebug` |
| `plots_are_wrong.sh` | Upgrade | `TestEveryPlotGetsEveryRow` |
| `unused_algorithm_strands_backlog.sh` | Upgrade | `TestAStoredMenuNeedsNoAlgorithmThatItDoesNotUse` |
| `new_constant_breaks_stored_menus.sh` | Upgrade | `TestAStoredMenuKeepsItsVersionWhenAnAlgorithmGainsAConstant` |
| `printout_meets_a_stalled_log.py` | Upgrade | `TestAnAlgorithmThatPrintsIsNotHeldUpByAStalledLog` |
| `try_misses_write.sh` | Upgrade | `TestWhatFailsUnderBeamFailsInATrial` |
| `stale_stage_time.sh` | Upgrade | `TestFiguresDescribeThePresentAndThisRun` |
| `sick_node_panics_now_and_then.py` | Upgrade | `TestAPanicAmongSoundEventsNeedsASecondNodesWord` |
| `menus_judged_in_parts.py` | Upgrade | `TestASegmentWhoseMenusNoOneNodeCanRunIsJudgedInParts` |
| `own_check_holds_up_the_beam.py` | Upgrade | `TestAJudgingProcessChecksItselfOnAFewOfManyExamples`, which counts the work and does not time it |
| `run_is_the_fill.sh` | It reads `Event.Run`, and the fix was to name that field `Event.Fill` | None. Such code no longer compiles |

"Upgrade" means that the script's own algorithms need an upgrade step: they read `Event.Run`, or they give no rows on their examples and are now refused. Neither step changes what the script demands.
The Go tests check the same rules within one package, and not on a whole site.
