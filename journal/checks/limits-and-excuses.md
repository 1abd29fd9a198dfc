# Verdicts on the limits, the weakened promises and the loosened judges

A reader who wrote none of the code, proofs or rules below asked three questions. Does each proof hold against the cure that a review had proposed? Does each rule that was loosened after a failure still catch its error? And is each promise that was weakened between `b2c413b` and `52283076` a limit, a choice or a bug?

A *limit* has an argument that no design avoids it. A *choice* could be otherwise, at a cost that is named. A *bug* is in [the known issues](../../README.md#known-issues), with an expected failure. The verdicts come from reading, unless a trial is mentioned.

## Limits for which a cure was proposed

| Case | The proposed cure | Verdict |
|---|---|---|
| Changed code decides the backlog of a menu of `f2fe9f4` (Q23) | Refuse the upgrade until the backlog has drained, unless it is forced | **A limit.** [The proof](../decisions-that-depended-on-the-worker.md#changed-code) holds: that version stored neither code nor models, so a changed and an unchanged site have the same bytes. The cure detects nothing, and a forced upgrade decides as today. An unforced one would stop every such sound site from opening, since the new program first sees its ledger when all nodes are down. `upgrade finish` does wait for the drain |
| A faulty disk changes a huge release (Q26) | Refuse the release unless its file system has checksums | **A bug.** [The proof](../decisions-that-depended-on-the-worker.md#files-that-do-not-fit) shows only that no later check can work, and a refusal escapes it. But a refusal where the files are mapped is not safe. All releases share one allowance, so after a restart a backlog's release could take it, and the menu in force would then stop the beam on a sound site. `replay` on a small machine would fail too. The refusal belongs where a menu is accepted, and must count the releases of every backlog. That is not built |
| A backup of control looks current (Q4) | Note the database's inode and birth time, and treat a copy as a recovery | **A limit.** [The proof](../a-recovery-holds.md#a-backup-that-looks-current) needs control's disks to be the same in both histories, and a snapshot makes them so. In a trial, `cp -a` over the live folder kept both the inode and the birth time too, and only `tar` or a fresh folder changed the birth time. The cure would catch only some forms of a step that the manual forbids, so the prohibition would have to stay |
| A revoked user can read (Q61) | None. The journal calls it a choice | **A bug, [now narrower](../bugs/a-revoked-user-read-the-menus.md).** The crew's need covers the status, but not the history, menus and notes |
| A run that began in the middle of a fill does not get its number back (Q3) | Give it back if the disks return before its blocks are complete | **A limit** once a block has been shown as complete in the earlier run, and **a choice** before that. No event is lost or counted twice, the blocks are held for an operator, and `--lose-data` says so beforehand. The cure would move listed blocks from one run to another, which the runs' records otherwise never do |
| A block that was decided again cannot be transferred to the same place (Q50) | Write the new archive beside the old | Deciding again is **a limit**, and the refusal is **a choice**. A manifest lists one file for a block. Listing the new one would withdraw confirmed events, and listing both would give an event two decisions and count it twice. The refusal loses nothing, is loud, and names the way on, which is another destination |
| A late stop leaves an incomplete tail | Go on for a limited time | **A limit.** [That was tried](../bugs/three-losses-that-remain.md), and moves the same loss to a dead readout. A cut readout and a dead one look alike to the others. Every such event comes after the command |
| A lone readout's corrected counter is refused | Keep a jump in doubt for a second | **A limit** once the skipped IDs have decisions, since an ID has only one. Before that it is **a choice**: the doubt would spend half of the readout's memory after every real outage of the boards, for a feeder that mends itself within a second |
| An event of over 8 MiB is dead time | A higher bound | **A limit** that there is a bound, and **a choice** where it lies. It is 70 times the usual event, it is stated, and the loss is recorded by ID |

The two tests of a step of the clocks that no node saw were still marked as open bugs, although [their proof had a second reader](../every-node-keeps-the-time.md#a-second-readers-check-of-what-remains) and the manual has them as limits. They assert the same as before, and are now marked as limits.

## The outside judge of recorded runs

Each error below was planted in a sound record of real processes. The judge was that of the newest records, which descends from the one whose rules were loosened. The judge of [the last record](the-last-record.md) no longer exists, so [its four loose corrections](the-judges-corrections.md) were tried on their counterparts.

| The loosened rule | The planted error | Before | Now |
|---|---|---|---|
| A run may end before its stop if the history says that it was cut short | It ends 6 s early with no fault of a readout, and has that line | **Missed** | Caught. The line needs a fault of a readout or feeder |
| A stop may lie 6 s ahead near any fault of control | It lies 5 s ahead, and only a follower has restarted | **Missed** | Caught. The leader must have changed or failed |
| A block with two menus may have one payload with and without `fallback` | Such a block does not say that it fell back | **Missed** | Caught. The block and `conditions list` are checked |
| A `block flag` that fails only at a destination has taken effect | The site lacks that flag too | **Missed** | Caught |
| A flag that rewrites a manifest needs no line in the history | A run's first flag has none | **Missed** | Caught. Only a repeat is excused |
| Each death of a farm node excuses 2 s more of a stuck board | Stuck boards pass while one node keeps restarting | **Missed** | Caught. The excuse is gone, since such blocks must now be `unchecked` |
| A run may have no histograms | No run ever has any | **Missed** | Caught for a run with 3 s of calm beam, unless control has lost a disk |
| The order of menus is not checked on a site that moves a backlog | The menus come in the opposite order | Missed by that rule, and caught by another | Caught by both |
| IDs that a readout took may be in no run | A readout with no later fault forgets 500 | **Missed** | Caught |
| A move to the same menu needs no line | No move has one | Caught | Caught |
| An edit's line may stand for a switch | A switch has none | Caught | Caught |
| An unmask may begin at its run's end | A change of mask begins before it was given | Caught | Caught |

The tightened judge was run on 28 records. The 23 that had passed still pass, and the other five break the same rules as before. No record had a run that was cut short or a flag that failed at a destination, so those two rules have not met their sound cases. The judge still excuses a fall of counts when control has lost a disk, which the manual allows. It also checks a histogram's total only on a site with no fault, so **counts that are doubled under faults would pass**. That was not tightened.

The changes to the judge and the script that plants the errors are in the commit "Keep the tightened rules of the outside judge". This judge is no part of CI.

## The simulation and the repository's checker

| Rule | Verdict |
|---|---|
| No schedule covered the hold after `--lose-data` | Scripts reached the hold, but only checked that it was announced. A planted bug by which stage two ignores the hold **was missed**. Stage two may now judge no event of a block that users see as held, and the script `stage-two-ignores-the-hold-of-a-recovery` catches that bug. Its first form did not, because the operator ended the hold before the farm was back |
| Results may stay after `--lose-data` | Sound. It needs a break on record and a line that names the file, as [an earlier reading](changed-tests.md) demanded |
| The good list may have `unchecked` blocks (Q39) | Sound. Such a block needs a fault of the farm, and two planted errors show that |
| A mask may begin before the ID that the operator was told (Q40) | Sound, but it had no test. `TestAMaskMayBeginBeforeItsAnswerOnlyIfItWasOverdueInAFault` takes away each of its three conditions |
| The drill `late-results` accepts an export that fails | Sound. It accepts one message, and only while the results are hidden. No error was planted |
| The quorum's `backUp` avoids a database that is ahead of its log | As strict, since that case has a test of its own |
| The count of landmarks | Stricter. The lower bound rose from 24 to 32, and the exact count follows the new spacing |
| The 850 ms of `TestStarvedBuildersAfterAHandover` | It is an expected failure's target, and has not changed. The test has gained a bound of 1.1 s that must hold |
| A simulated readout may end at its stop with no feeder | It trusts the readout's head, but the checker compares the run with what the boards sent. No error was planted |

The test of a readout's turns, the rig's periodic shapes and three tests of the stores' proofs [still have no second reader](ends-spares-and-evidence.md#second-readings-of-changed-tests).

## The weakened promises

| | What was weakened | Verdict |
|---|---|---|
| Q2 | Two stores that are lost with control's disks may take confirmed commands | **A limit** while a command needs only two racks, since those were all its copies. Waiting for a third rack would stop commands whenever one rack is down. The loss is announced, and the backlog is held |
| Q16 | An outage before the readouts hear of a start makes dead time | **A limit.** Control and the readouts cannot agree on a start across an outage. A later start would lose the same beam, and not count it |
| Q20 | Events near a late mask or menu can be on the wrong side | **A limit.** [The argument](second-readings.md#a-cut-that-was-lengthened-after-a-failure) holds: nobody who knew the place can answer, and waiting for them costs beam. Each event still has one decision, which records its mask and menu |
| Q38 | A repeat acts once only among the latest 256 commands | **A choice.** Memory must be bounded. A clock in the token could refuse older repeats, but would break callers with random tokens |
| Q45 | Under hard resource limits a failing event gets no decision on that machine | **A choice** that keeps promise 3. The failure may be the machine's, so any decision could differ elsewhere. Other nodes take the event, and readers fail aloud |
| Q53 | `--lose-data` can lose flags, and seconds of a stuck board can go unflagged | The first is **a limit**, as for any commit. The second is **a choice**: a board that changes for a moment looks like a quiet one, and a shorter wait would flag sound boards |
| Q1, Q5 to Q7, Q9, Q10, Q14, Q28 | Losses in two racks, and a store that dies in a power cut | **Limits.** Every witness is gone or silent, and each proof has had a second reader |
| Q11, Q25 | Hardware that lies, and memory without error correction | **Limits** |
| Q12, Q13 | A destination loses a file between two checks | **Limits** of any check of bounded cost |
| Q22, Q24 | A slip in two-step building, and a storm of failures | **Choices** between that loss and dead time, which would be larger |
| Q8, Q49 | A complete block can gain flags, and its revision can rise | **Choices.** Neither changes a decision, and without them a good list or a copy would be wrong |
| Q15, Q43, Q46, Q47, Q51, Q52 | New refusals and waits | **Choices.** Each replaces an answer or a deletion that could be wrong |
| Q27, Q29 | A menu needs only enough nodes, and a summarised event is rejected | **Choices** |
| Q33 to Q35, Q37, Q41, Q42, Q44, Q55 | Timings and sizes | **Choices.** They keep within the five promises and the 10 s for an alarm, though `fetching_last` may take that long to end |
| Q39, Q40 | The checker's rules | Sound, as above |
| Q17 to Q19, Q57, Q59 | Feeders at a stop, and a needless hold | **Fixed** since |
| Q21 | A lagging feeder | **A bug.** Its cure [was built and undone](../setting-packets-aside.md#why-it-was-undone) |
| Q31 | Three promises left the manual | **Restored.** The third was back already, and `TestFetchingLastOutlastsPausesAndBursts` tests the second |
| Q60 | A refused switch changed histograms, and the luminosity misleads an alarm | The first is **fixed**, and the second is **a limit** |
| Q32, Q36 | The ladder waits longer, and an alarm may name no cause | **Choices.** A residence of over 1 s and wrong blame are listed **bugs** |
| Q26, Q30, Q48, Q54, Q56, Q58, Q61, Q62 | | **Bugs**, in the known issues. Q48 and Q56 are narrower than they were |

Q3, Q4, Q23 and Q50 are in the first table.
