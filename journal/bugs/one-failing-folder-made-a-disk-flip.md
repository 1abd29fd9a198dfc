# One failing folder made a disk flip between faulty and sound

If only the folder of the ledger's mirror failed, each write there made the disk faulty, and each probe made it sound again. On a site of two stores that could stop stage two.

**Found by** a developer, who read [the fix that caused it](an-idle-dead-disk-still-counted.md). It was never shown on real processes.

**Cause.** One kind of write set the fault, and another kind cleared it.

**Fix.** Only the first failure of such a file makes the disk faulty, which still has its segments verified. Each later one has the store write a scratch segment, and the disk is faulty if that fails too. The ledger already gives a failed mirror's duty to another store.

**Test.** `TestADiskThatTakesSegmentsStaysSoundThoughAnotherFileKeepsFailing` failed at the second write without the fix.

**Cost.** A disk that dies after an earlier failure is found faulty a fraction of a second later.
