# A lost run stayed lost when its disks were back

**Found by** the tester of old leads. `recover --lose-data` went on from old disks, without run 2. All the real disks then returned. The run's 48 saved events stayed unreadable, although every archive was on a running store.

**Cause.** The ledger kept such files, but took nothing from a mirror of the other history. It overwrote that mirror as soon as its store called.

**Fix.** The leader reads a mirror from before a lossy recovery first, if it reaches to a number that is lost or skipped (`ledger/foundruns.go`). It takes back each lost fill that had drained, with its runs, blocks, files and menus. The merged records must load and pass the invariants, and are then stored as a recovery's are. Runs that were taken since the recovery stay.

**Test.** `TestALostRunIsTakenBackWhenAMirrorThatHasItReturns`.

**A way that was not taken.** Recovering afresh from the returned mirror is simpler, but loses whatever was done since the first recovery. A command for the purpose would come too late, since the mirror would be gone by then.

**Cost.** A returned store gets no orders while its mirror is read. Taking runs back ends the leader's term. If control dies between those few commits, it needs `recover` again.

## Fills with a backlog, and fills with payloads

**Found by** reading what the first fix had left, and by the tester of the operator's tools. A fill that had not drained stayed lost. So did every fill once a payload had been first used in the lost time, or a store had joined then. The mirror was overwritten all the same.

**Cause.** The merge took only drained fills. It copied the sets of payloads, but not the payloads, their ranges or the stores that the records name.

**Fix.** Any fill that was wholly lost is now taken back (`ledger/foundfills.go`), with its pages, payloads, ranges, releases, stores and holds. A release keeps its name only if the name is free. A fill that was lost under beam ends where the stores' results end. A page that also lists an older fill's segments is taken without them.

A backlog must come from the last mirror of its history, since judging it again from an earlier one could change a decision. So the returned mirrors are read newest first, and are left as they are until all racks but one are back. An operator can end that wait with a second `recover --lose-data`. It also ends if the site has no two other racks to mirror its commits. A mirror whose fills could not be taken is kept on the same terms.

**Tests.** `foundruns_test.go`. Each of its new tests failed on the old code.

**Wrong guess.** I first counted a store as back only if it had a mirror. Only one store in each rack has one, so the wait never ended. A store's mark now counts too. A new leader cannot see marks that have been overwritten, so an election during the wait can make the operator's word necessary.

**Cost.** If the returned stores are needed as mirrors and too few are back, commits stall for 10 s. Do not go back to `b2c413b` while a page of two fills that was taken back still waits, since it would enter the other fill's segments twice.

## The rest of a fill that the recovery knew

**Found by** reading what the second fix had left. On four racks, two were down for 14 s of beam, and the recovery then went on from those two. When the others returned, 14 blocks stayed damaged beside their intact archives.

**Cause.** Both histories have such a fill, so its records cannot be exchanged. Only buffer segments could win IDs, and the lost history had judged and deleted those.

**Fix.** The returned mirror admits the lost history's archives, and brings their menus and payloads (`ledger/foundblocks.go`). Such an archive wins the IDs that have no result, and the block is revised. IDs past the fill's end get a late run. On real processes all saved events came back both ways, 191 into their own run and 176 into a late one.

**Tests.** `foundblocks_test.go`.

**What failed.** I first ruled out two merges of the records. Replacing the fill undoes decisions that were shown since the recovery, and appending blocks makes a finished run grow. My first version of this fix let an archive win only unclaimed IDs. That missed the backlog at the time of the loss, whose winners are on record but deleted.

**Cost.** An event that was exported before the recovery can return under another run's number. Its fill and ID are the same.

## Results in blocks that were open at the loss

**Found by** reading what that fix had left. Events that the lost history had judged, in blocks that it had not closed, stayed dead time. So did every block before the last one that it had freed.

**Cause.** A result's file does not say whether it was committed, so it could not be used as an archive is. And the admitted blocks were one range.

**Fix.** The fill's record takes the names and IDs of the committed results from the returned mirror (`ledger/custody/foundresults.go`). They then win as the archives do. Only the freed blocks themselves are left out. On real processes, a block with 2,792 dead IDs became complete from 18 such results, and passed the audit.

**Tests.** `TestTheResultsOfBlocksThatWereOpenAtALossCountAgain`, which also checks that an uncommitted result wins nothing and that no ID counts twice, and `TestOnlyTheFreedBlocksOfALostHistoryStayDamaged`.

**Cost.** A list in the fill's record, which needs site version 2.

## What is left

These are not taken back. They are [what `--lose-data` gives up](../a-recovery-holds.md#what---lose-data-gives-up), and readers now [say so](#outcomes-that-are-not-known).

- A run that `run next` began in the lost time does not get its number back (`TestALostRunOfAFillThatBothHistoriesHaveLeavesItsNumberUnused`). Within seconds of the recovery, the readouts either report that run's blocks, which are then shown in the earlier run, or end the fill. After that the number could return only by moving shown blocks to another run, which would change their exports and transfers. One of the two histories must lose its labels. The history now says which IDs the number stood for.
- A block that the lost history freed can be read only at the destination. Its archive has verdicts without events, so it cannot be merged with what the present history has of that block.
- A result that still has undecided events, or events of two fills, is kept and not used. So is a segment with events of both a wholly lost fill and a known one.

A late run used to lack the ranges of the payloads that decided it, and that was called a limit. But `conditions list` had no rows for it, and `audit` checks each block against those ranges. Its blocks now record them as they close, from their decisions (`TestALateRunOfLostArchivesListsThePayloadsThatDecidedThem`).

## Outcomes that are not known

**The problem.** Readers gave one of two false causes for the events above. If no segment had claimed an ID, `decisions` said that nothing of it had survived at the readout, `events` reported success, and `lumi --allow dead_time` took the block. If one had, they said that every copy was destroyed. Nothing named the destination. A test also found a case that the list lacked: a block that was complete before the loss, and whose archive and manifest the lost history had replaced when it freed the block.

**The rule** (`ledger/lostoutcomes.go`). The history has facts about the blocks that lost commits may concern. Those are the blocks that were open or yet to come at the recovery, those that a returned mirror has reached or freed, and those whose segments stay behind when their fill is taken back. An ID that has no result in such a block is `lost_in_recovery`. `Block.Lacks` counts it, so every reader and every guard on freeing follows. The fact's sentence goes to the user, and names the destination.

**Ways that were not taken.**

- Exchanging the freed block's record would bring its decisions back. It would be a fifth kind of merge, and would not help if the disks never return.
- Marking only what a returned mirror shows would leave the answer false until the disks are back.
- Marking the whole fill would cast doubt on true dead time from before the loss, and on blocks that may have been sealed with it.
- A count of its own beside the dead time would break the sum of four counts that users' scripts rely on. These events are not live time either way. So they are a named part of the dead time, as destroyed events are.

**Tests.** `TestOnlyTheFreedBlocksOfALostHistoryStayDamaged`, `TestABlockThatWasFreedInTheLostTimeIsNotCalledDestroyed`, `TestOnlyTheBlocksThatWereOpenAtALossHaveUnknownOutcomes`, `TestASegmentOfALostFillAndAKnownOneLeavesUnknownOutcomes`, `TestEveryReaderSaysThatAnOutcomeIsLostInARecovery` and `TestNothingIsReplacedOrFreedForABlockThatIsLostInARecovery`.

**Cost.** True dead time in those blocks cannot be told apart, so it too is reported as not known, and its blocks are never freed. A recovery that `e605018` made has no such facts until a mirror returns.
