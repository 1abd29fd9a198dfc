# With `hidepid`, a second user took a live transfer's lock

A second `transfer` to a bucket was not refused, and the first one failed.

**Found by** the tester who followed up the review's suspects.

**Cause.** A process that `/proc` did not show was taken for dead.

**Fix.** A holder counts as dead only if the kernel knows no such process, or `/proc` shows another under its number. Otherwise it is asked.

**Test.** `TestAHiddenProcessIsNotTakenForDead`.

**Cost.** Such a refusal takes up to 5 s.
