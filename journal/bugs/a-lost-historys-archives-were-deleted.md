# A lost history's archives were deleted, with events that only they had saved

One rack was off while stage two judged a run. The other two and control then got new disks. The recovered ledger judged the parked events again, without the payload that had been given meanwhile. When the real disks returned, their archives were deleted as replaced, and 92 of 346 saved events were on no disk.

**Found by** the tester of the record.

**Cause.** An archive counted as replaced by any archive with verdicts on the same IDs. That holds within one history only.

**Fix.** A result or archive that has no record, and is older than a recovery that lost commits, is kept. One that has been taken back is deleted only if all its verdicts count.

**Test.** `TestALostHistorysArchiveIsKeptIfItsEventsWereDecidedAgain`. In the tester's script, every saved event is now on a disk at the end.

**Cost.** Such files take their room for good, even if they are mere duplicates. `history` names each as a kept segment.

## What is left

Since this was written, [such a recovery holds stage two](../a-recovery-holds.md), and the test below passes.

The events are still decided again, and can be decided differently (`TestARecoveryOnTwoEmptyRacksDecidesNothingAgain`, which is expected to fail). The disks that are left are the same whether or not stage two had run. So the only rule that never changes a decision is one that never judges the backlog after such a loss, which throws those events away. `recover` could at least demand `--lose-data` here. That would change no decision, and the simulation demands that a plain `recover` succeeds when there is no store to wait for, so it was not done.

The same tester showed the same after `recover --lose-data` with no disk lost. There, stage two also goes on judging the backlog after the stores are back, because a returned archive wins only the IDs that have no segment left to judge. Letting the archive go first would close blocks that still have parked segments, which the rest of the ledger does not expect. That has not been tried. A block that has verdicts of both histories can have two payloads, which `audit` reports.
