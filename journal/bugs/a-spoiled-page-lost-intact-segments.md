# A spoiled page turned intact events into dead time

Eight bytes of one page of the backlog were spoiled on both stores of a site. About 277 events became dead time, while their four segments lay intact on the stores.

**Found by** the tester who followed the leads. The manual had listed it as a limit.

**Cause.** A page had the only record of its segments. A segment's file does not say which IDs it has won, so without the page its blocks closed as damaged.

**Fix.** Each store already kept a list of its segments in each page. The list now has their records too, so a record lies on the same disks as its segment. When a page is written off, the ledger recalls the lists and gives those segments ordinary records. The blocks stay open for up to 5 s while the stores answer. If only some records come back, as when the same fault has destroyed segments, the page's summary names the segments that were taken out, so that none is entered twice when the page or another list returns. That part needs site version 2. A list that an earlier release wrote is sent again, with records.

**What was rejected.** Letting the surviving segments claim again can change a decision that a reader has seen, as [the first entry](../paging-the-backlog.md) argued. A checksum of the page's members in its summary proves a guess only if every segment has survived. A fingerprint of each segment in control would be 250 MB for three days, which is what pages are there to avoid. So a segment whose record is lost in the page and in both lists still waits for a disk to return. The simulation's excuse has shrunk to that case.

**Two traps.** A store forgot a list as soon as one of its segments was missing, or its page was destroyed, which is just when the list is needed. It must also keep the list until the commit that restores the records is safe.

**Tests.** `pagerecall_test.go` in the ledger, and `TestRecordsOutlastARestartAMissingSegmentAndTheirPage`. The two older tests of a destroyed page now destroy the lists too.

**Cost.** A store keeps about 25 more bytes for each paged copy, in memory and in its file. By arithmetic that is 8 MB on each of 200 stores for three days of backlog. After an upgrade, control reads each page once.
