# A retired store made the loss of one rack wait for a person

After a store had been retired and taken out, another rack died together with control's leader. The all-clear never returned, and the fill could not end.

**Found by** the tester of the disks.

**Cause.** The new leader found the retired store silent too, and took it for a loss in a second rack.

**Fix.** A store that is on record as emptied never counts among those that may have lost results.

**Test.** `TestAnEmptiedStoreDoesNotMakeOneRacksLossWaitForAPerson`.

**Cost.** None. A dead store that is still in the orders is suspected afresh by a new leader, as before, since builders may have reached it while there was no leader.
