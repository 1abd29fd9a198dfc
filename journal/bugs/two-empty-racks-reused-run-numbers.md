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

**What is left.** Two cases leave no trace of the later runs on any node, so control sees exactly what it would see if they had never begun. In one, control is restored from a backup that matches the one rack that is left, and so needs no recovery. In the other, [its clock is behind a skip that was lost](../run-numbers-after-lost-commits.md).
