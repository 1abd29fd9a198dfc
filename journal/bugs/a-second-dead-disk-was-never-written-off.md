# The second disk to die in a fill was never written off

No more blocks closed, and `run stop` hung, although all data was on two racks.

**Found by** the tester of the operator's tools, with 2% of the events incomplete.

**Cause.** The wait was circular. After the first write-off, `incomplete` verdicts waited for every rack, and so for the second dead store. That store was not written off while it had a copy of any offer, and it had one of those very verdicts.

**Fix.** An offer that has copies on two other racks no longer prevents a write-off.

**Test.** `TestASecondDeadDiskIsWrittenOffThoughAVerdictOnItWaits`.

**Cost.** None. Such verdicts still wait for the 10 s until the write-off.
