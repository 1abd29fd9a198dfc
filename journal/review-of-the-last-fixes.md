# A review of the last changed checks and proofs

This continues [the second review](review-of-later-fixes.md), from `d997d7c` on. Each reviewer had written none of what it read. A verdict describes the code as the reviewer saw it, and [the table of bugs](state-of-the-bugs.md) has the state after the fixes that followed.

## Recovery, stores and movers

| Change or proof | Verdict |
|---|---|
| `TestAFillThatWasLostUnderBeamIsTakenBackWithWhatWasNotYetClaimed` | The old demand was the bug, and the new one covers more cases. It had also lost its last check, that a run can start afterwards. That was put back after this review. |
| `TestLostArchivesPastTheEndOfAFinishedRunGetALateRun` | It is as strict. The same blocks must be complete, and one of them is now in a late run. |
| `TestPrintsProveTheWinnersAndNeverALoser` | It is stricter: one destroyed segment may cost no other, where it could cost 95. |
| The expected failures for an unproved segment, an added disk, a manifest on tape, a command's loss and a second destination | Each became a plain test that demands the right outcome of the same case. |
| `TestOpenBugAnOldCopyOfTheSitesFolderIsServedIfNoNoteCanBeKept` is deleted | That is acceptable. The machine still serves the folder, but one new test demands control's refusal, and a new expected failure covers the time while control is down. |
| `TestARepeatMendsWhatItCanAndReportsTheRestEveryTime` | It is stricter by one refusal. |
| `TestAFreerFreesNothingUnlessEveryDestinationStillHasIt` | It is as strict. Its Freer now has a turn, as every real one has. |
| `TestAnEqualFileIsRemovedOnlyIfThisSitesManifestListedIt` and `TestAnotherSitesFileStaysThoughThisSiteHasMore` | They demand a warning in place of a failure, on purpose. The demand that guards data, that the file stays, is unchanged. |
| `TestAMachineWithNoPartInAFillIsToldSo` is deleted | Its replacement is stricter, since it runs both machines to the fill's end. |
| The planted bug "a freed archive is replaced on one rack" | It plants the same fault in the new text. |
| The tests of marks, of revocations and of the service units | The first two follow a new name and a new type. The third now covers both units. |
| Proof that no check of bounded cost finds every loss at once | The bound is sound, but the code did not meet it when it was reviewed. It trusted each folder's own manifest, and so missed a destination that had gone back to a snapshot. That is now fixed. |
| Proof that a server or FUSE program can hide that it uses memory | It is sound. |
| Proof that an earlier fill's runs cannot be told apart | It holds among runs of generated beam. Both earlier releases gave fills and operators the same kind of token. Leaving all such runs out would be possible, so what remains is a reasoned choice. |
| Proof that an old copy of a site's folder has the same notes | It is sound for the machine alone. Taking data while control is down is a choice for the beam, and the README lists it. |
| Proof that a lost `run next` cannot get its number back | It holds only if the recovered history has shown some of that run's blocks. If the readouts had left the fill, no such block was shown, and nothing would have to move. That case is unfixed, not impossible. |
| Proof that events must be decided again after two racks lose their disks | It is sound for that case. It does not cover a plain `recover` doing so without consent, nor judging that goes on after the real disks are back. The journal admits both. |
| Proof that an old ledger must serve some revoked user | It is sound. But "a revoked user reads no event" says too much, since a revoked operator may give `recover --lose-data`, after which the list counts as proved. |
| Proof that many destroyed segments must cost others | It shows a cost, of about eight times the prints' memory, and not that no fix exists. |
| Proof that a dead disk must be awaited while an ID is missing | It is sound. The new write-off after `write_off_after` accepts a small risk of a false all-clear, which the paragraph before it forbids. The journal states that risk. |
| Later changes to the tests of the roll call and of choosing nodes | They are as strict. One fake ledger now gives its count of complete blocks, and one call follows a new signature. |
| The journal's claim that `ok-to-stop` refuses a dead last node only "for some seconds" | It was untrue for the farm when it was reviewed. With every farm node dead, the refusal still held after 135 s. |

## The live path and the simulation

| Change or proof | Verdict |
|---|---|
| The checker's `advanced` (`f9bb8fc`) | It is stricter in the usual case, since a fault after the confirmation no longer excuses anything, and an answer with no recorded command gets no allowance. For a command that takes over 8 s the window is longer than before. That is right, because such a fault did fall in the wait, and `checkMasksBegin` uses the same window. No test of the checker covers this allowance. |
| `TestAnOutageIsNotedAlthoughItLostNoID`, and the deleted `TestOpenBugAnOutageIsHiddenByAFewKeptEvents` | They are as strict. The old case sent the same bytes as the expected failure and demanded the opposite, so it was wrong. Its successor still demands no flaw when every event was kept. |
| The three tests that follow `MayEndUnfed` | They are as strict, and two of them demand one thing more. |
| `TestTwoStepsKeepWhatOneWouldAndFetchLess` | It is as strict. The count is still exact, and has risen by the two events that the fix fetches. |
| W7's expected failure became a plain test | It is as strict. The first fix missed the slice in which a slip ends, and `6021ac19` has mended that. A slip that lies wholly inside one slice remains, with a known issue and an expected failure. |
| K75's expected failure became a plain test | It is stricter, since it has the same figures and adds the opposite case. |
| `TestOpenBugTheFarmIsNamedWhenEveryReadoutsLinkIsFull` was deleted | It is back unchanged, since `57548953` undid the fix that had replaced it. |
| The two tests of the banner under a mask | They are stricter, since both demand the exact headline and tone. |
| `TestOpenBugs` and CI's step `open-bugs` are deleted | CI is as strict, since a script's result could never fail that test. T7 and T9 have deterministic expected failures instead. Those run on models, so CI no longer shows either bug on real processes. |
| `writeDelay` in the dispatcher's rig, and `electAmongRebooted` in the ledger's tests | Neither changes an existing test's workload. |
| The simulation's `followed` | It is stricter, since every schedule that failed before still fails. One readout that is down when a change is due still excuses any number of flips of that kind in the fill. |
| The simulation's `beamTimeMayBeLost` and `ended` | They are stricter. Two excuses are gone, and an early stop is now excused only by faults from before it was placed. |
| The simulation's `moveOrdered` | It is looser by one case, which is the newly documented behaviour: a tail that took blocks of a moved run may have that move. As before, it allows a move and does not demand one. |
| The planted bug "a freed archive is replaced on one rack" | It plants the same fault in the new text. |
| The simulation's `stopDarkRun`, which is unchanged | It forces any stop that is still waiting after 40 s and reports nothing. So the simulation cannot see a stop that never ends while the boards are off. |
| The simulation's `early mask` hears of advanced masks (`f8030016`) | It is looser by one case, in which the old check was wrong, because control may bring a mask forward. The earlier ID must be committed and must lie after the command. Unlike the checker's `advanced`, it does not ask whether the mask was overdue. |
| T7: going on for 10 s after a stop was tried and dropped | The argument holds that every rule has some history with an incomplete tail, and the table agrees with it. It does not show that the present rule loses least, and the journal rightly calls it a choice. |
| W11 and H9: no fix exists if every machine was off during a step of the clocks | The proof holds for that case. The journal says truly that asking other nodes for the time has not been tried, so the rest is an open bug. |
| K47: shedding nothing in a shortage's first second was tried and dropped | This is a real failed attempt and no proof, and the journal claims no more. |
| H9: two cures for limping farm nodes failed | These are real failed attempts in the model and no proof. The journal says that the real case may have another cause. |
| T10: a corrected counter, and events over 8 MiB | The new text is neither a proof nor an attempt, and it says so. Both stay open with a fix left to try. |
| The case of a spare with other cabling became an expected failure (`e2f5a32d`) | It is as strict as at `d997d7c`, since the case was new today. The fix was undone because it broke an older test, which is unchanged, and the bug is listed. |
| The simulation refuses a fallback for which no block has waited (`08076c83`) | It is stricter. It goes by the wording of the history, so a change of those words would switch it off. |

## Control, alarms and judging

| Change or proof | Verdict |
|---|---|
| The quorum's expected failure became `TestAMajorityWaitsLongOnlyForAMemberThatMayJustBeRestarting`. | It is as strict for a member that was seen to be down, and it also counts the surveys' time. It is narrower otherwise: the old test's own reports, in which nobody saw the absence, still wait 10 s. The manual says so, though its 5 s are too few for members that hang, which take longer to be found absent. |
| The banner's two tests want the new headline, and the expected failure became a plain test. | They are stricter, since they also demand a green banner once the mask is lifted. |
| `TestOpenBugTheFarmIsNamedWhenEveryReadoutsLinkIsFull` was deleted. | Its replacements were too kind: on real processes the fix laid a short farm on a sound readout. The fix has been undone, and the test is back unchanged. |
| The new `TestABoardThatSpoilsFewEventsIsNamedWithinSeconds` is the opposite case for a slight spoiler. | It was too kind, and missed that a board with rarer bursts often went unnamed. That is mended, and `TestABoardThatFailsInBurstsIsNamed` covers it. |
| W2's expected failure became the three tests of `twomenus_test.go`. | They are as strict. The old case's range is still carried over, and the tests demand the mark of a fallback that the bug was about. |
| `audit` accepts a fallback's mark on a range that was carried over. | It is slightly looser. The hash must still match, but the mark is accepted even under a menu that does not wait. Such a wrong mark could only take a block off the good list. |
| The simulation's `moveOrdered` allows a run's move in a tail that took its blocks. | It is looser by just what the new rule orders. It allows the move in the whole tail, and in no tail that begins later. |
| The move guard's expected failure became a table of six cases. | It is stricter. It missed a second parked menu, which now has a fix and a test. A menu that has parked nothing yet is still moved untried, and has an expected failure. |
| W5's expected failure became a plain test, and a new one has slow set-ups. | The plain test has the same workload and demands the right answer, and the rest of the bug is still shown. |
| `TestOpenBugs` no longer runs H8's script. | That test could never fail, so CI is as strict. The Go test shows the growth of control's memory with menus. No test shows its growth with payloads, or the incomplete events that H8 also lists. |
| `TestOpenBugs` no longer runs T9's script. | Three expected failures on the dispatcher's model replace it, and fail if the loss lasts. Nothing now shows T9 on real processes. |
| The ledger's rig now refuses keys of site version 2 at version 1. | It is stricter. It sees only the paths that tests take at version 1. |
| The new fields of site version 2 are said to be gated. | By reading, they are. Those stored in the ledger and the manifest's `decisions` have gates. The JSON fields between nodes are safe to ignore. Three flags are added to binary frames with no gate, against the letter of `changing-formats.md`, but `b2c413b` ignores a frame's trailing bytes. |
| The proof that W5 must remain now has a condition of 5 s of strain. | The proof holds for a storm that lasts. It does not cover a storm that is longer than 5 s and that the buffer could absorb, so a fix for that case is still possible. |
| The proof for menus of `f2fe9f4` is limited to their backlog. | It holds, and new runs are now refused such a menu from site version 2 on. |
| W6 remains for files that cannot be locked, H4 for a killed node's children, and H8 for stored menus. | These entries claim no proof. H4's two cures and H8's one have not been tried, and the journal says so. |
| `TestOpenBugs` and the queue's step `open-bugs` were deleted. | CI is as strict, since that test skipped whatever its script found. Its last entry, T7, has two expected failures in Go. No other step of the queue has changed. |
| A remembered command now names its call. | The new key is gated on site version 2, and the stored tokens are unchanged, so an old leader still knows a repeat. |
