# A power cut took the stores' records of paged segments

**Found by** demanding that the simulation sees `record outlasts its page`, as [the review of changed checks](../review-of-changed-checks.md) had asked. It had never been seen. In all 13 of 2,400 schedules that lost a page, the checker had excused every segment.

**Cause.** A store renamed its new file of lists, and did not sync the folder. That was harmless while the lists only sped up an inventory. They have since gained the records that stand in for a lost page, and a power cut brought back a file without them.

**Fix.** The folder is synced.

**Test.** `TestRecordsOutlastTheirPage` cuts the stores' power, and takes away only their pages. Before the fix, records were lost with all 8 of its seeds.

**Cost.** One more sync on a store whose lists have changed, at most once a second.
