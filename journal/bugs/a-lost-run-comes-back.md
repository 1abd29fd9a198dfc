# What was left of a lost run came back

After `recover --lose-data`, a lost run's parked events were taken for those of another run, or for a late run, and a readout's leftovers crashed the site.

**Found by** the fixer of [the recovery](recovery-goes-back.md), who left the first as a known issue. The script `lost_run_returns.py` showed it, and then the other two.

| Way | What happened | Cause |
|---|---|---|
| `parcels` | A new run 2 of 1,500 events had 1,843, and the first run 2's eight segments were deleted | No answering node knew the number, and a buffer segment names its run by number only |
| `known` | Every farm node and readout that dispatched divided by zero, so no run could start. A late run 3 opened with no menu | The record that uses up a lost run's number has no length of block, menu or detector, but was treated like any ended fill |
| `readouts` | The history called a run 3 lost that had never been taken | Readouts that return with another run 2 obey only a later fill, so a number is used up |

**Fix.** A store that the recovery did not hear takes no writes until it has offered all that it holds. Whatever it then has under a number that was free at the recovery is of a lost run. So is a segment of an unknown or lost fill.
The ledger records each such segment, and never claims or deletes it. Orders list a lost fill apart from the late ones, so readouts let it go and nobody builds it. The history says `run skipped` for a number that is only used up.

**Tests.** `TestTheParcelsOfALostRunWinNothingInAnotherRunOfItsNumber`, `TestWhatIsLeftOfALostRunIsKeptAndMakesNoLateRun`, `TestAFillThatARecoveryHasLostIsLetGo`.

**Cost.** The ledger has a new kind of record, `lost/`. Those segments keep their room in the buffer, and their store cannot be emptied by `node retire`. A lost run's unreleased fragments are dropped.

**Not done.** The number itself can still be used again: nothing that answers knows it, and no gap is sure to be wide enough (`TestARecoveryThatLosesDataUsesNoRunsNumberAgain`, expected to fail).
A site that took no further run, and one that took a thousand of which only silent nodes know, give the recovery the same reports, so it must choose the same next number for both.
Only numbers drawn from a clock would avoid that, and users' runs count from 1. Without `--lose-data` or `--new-site`, control waits for those nodes instead.
A tag in each segment's name would have told the runs apart too, but a builder that lacked the newest orders would then have written released results that never counted.
