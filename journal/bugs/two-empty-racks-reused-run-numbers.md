# `recover` on two empty racks used run numbers again

**Found by** the tester of control. One rack was down while `run next` began runs 2 and 3. The other two racks and control then got empty disks. `recover` succeeded with one run, and the next run got the number 2 again.

**Cause.** `Unheard` saw that two racks were in doubt, but returned only the silent stores. There were none, and the recovery took that for proof that no later commit had been made.

**Fix.** `Unheard` also returns the blank stores that may have had such a commit. The recovery then skips the run numbers ahead, and names those stores in the history.

**Test.** `TestARecoveryOnTwoEmptyRacksSkipsNumbersAndSaysWhy`.

**Cost.** The numbers skip even if the last rack had every commit, because nothing can show that it had.

**What failed.** The first fix also demanded `--lose-data`. Three tests failed, since the manual promises that a plain `recover` is enough after the loss of any two stores. There is nothing left to wait for in that case.

**Two regressions**, which the tester of the stores found.

- The second fix marked the ledger as lossy. Disks that had only been unmounted then no longer made it stale, and 64 of 72 saved events stayed unreadable. Blank stores now only skip numbers, and the test above brings the disks back.
- The skip put a run control's own numbers out of reach for good. It is now left out if a caller has ever passed over a number (`TestARecoveryOnEmptyDisksLeavesACallerItsRunNumbers`). On such a site a start with no number can still repeat one. A caller that has only counted 1, 2, 3 is not recognised, and meets the skip.

## Callers' numbers, and a matching backup

**Found by** reading what this fix had left.

| How it showed | Fix | Test |
|---|---|---|
| On a site whose caller chose numbers, a start with no number repeated one | The skip is *owed* there (`ledger/bulletin/skips.go`). It is made when control next chooses a number, and lapses if the caller chooses one first | `TestAfterARecoveryOnEmptyRacksOnlyACallerMayGoOnCounting` |
| A caller that had counted 1, 2, 3 could not go on | The history records the first number that a caller chooses | The same |
| Control came from a backup that matched the one rack left, needed no recovery, and repeated a number | A new leader that finds emptied stores in two racks skips too | `TestABackupThatMatchesTheOnlyRackLeftUsesNoNumberAgain` |

This entry used to call the last case undetectable. The lost runs are, but the empty disks that could have had them are not.

**Cost.** Numbers skip after any election at which one rack has an emptied store and another rack is in doubt, even if nothing was lost. A tail that control opens while a skip is owed makes the skip. `TestEveryVersionStillOpens` empties all mirrors, so it now leaves the skip out when it counts the history.

**What no fix can cover** is in [the first entry](../run-numbers-after-lost-commits.md#why-the-limit-stays).

## Two more, from the second tester of the stores

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A refused start made the owed skip | The skip came before the checks | It comes after them | `TestAfterARecoveryOnEmptyRacksOnlyACallerMayGoOnCounting` |
| After `--lose-data` on old disks, a lost fill's second run lost its number, and the fill was never taken back | Readouts know only a fill's first number. The ledger went on from there, and had no place for a fill that reached further | The numbers skip when a readout names a lost fill. A fill is taken back if its numbers are unused | `TestALostFillsFurtherRunsKeepTheirNumbersAndReturn` |

The second fix costs a skip where the numbers used to go on. `TestNoRunThatAReadoutKnowsIsForgottenOrNumberedAgain` asked for the very next number, and now asks for the skip.
