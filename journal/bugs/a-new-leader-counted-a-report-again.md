# A new leader counted a report of histograms again (Z3)

**Found by** the tester of the record, with `histograms_count_twice_under_a_new_leader.py`. The farm had built 1,384 events, and a histogram had 1,586 entries.

**Cause.** A node repeats a report until it is answered. The leader knew a repeat by its number, but kept that only in memory. So a report that was committed and not answered was added again by the next leader.

**Fix.** Each run's record has the number of each node's last report that has added to it. The number is per run because a report can have counts of two runs, which are saved at different times.

**Test.** `TestANewLeaderCountsEachPartOfAReportOnce`.

**Cost.** Each save has one more entry for each farm node. That is about 55 bytes at site version 3, and is compressed from version 4 on. A leader with the previous program drops the numbers.
