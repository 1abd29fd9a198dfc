# A spoiled page turned intact events into dead time

Eight bytes of one page of the backlog were spoiled on both stores of a site. About 277 events became dead time, while their four segments lay intact on the stores.

**Found by** the tester who followed the leads. The manual had listed it as a limit.

**Cause.** A page had the only record of its segments. A segment's file does not say which IDs it has won, so without the page its blocks closed as damaged.

**Fix.** Each store already kept a list of its segments in each page. The list now has their records too, so a record lies on the same disks as its segment. When a page is written off, the ledger recalls the lists and gives those segments ordinary records. The blocks stay open for up to 5 s while the stores answer. If only some records come back, as when the same fault has destroyed segments, the page's summary names the segments that were taken out, so that none is entered twice when the page or another list returns. That part needs site version 2. A list that an earlier release wrote is sent again, with records.

**What was rejected.** Letting the surviving segments claim again can change a decision that a reader has seen, as [the first entry](../paging-the-backlog.md) argued. A checksum of the page's members in its summary proves a guess only if every segment has survived. A fingerprint of each segment in control would be 250 MB for three days, which is what pages are there to avoid. So a segment whose record is lost in the page and in both lists still waits for a disk to return. The simulation's excuse has shrunk to that case.

**Two traps.** A store forgot a list as soon as one of its segments was missing, or its page was destroyed, which is just when the list is needed. It must also keep the list until the commit that restores the records is safe.

**Tests.** `pagerecall_test.go` in the ledger, and `TestRecordsOutlastARestartAMissingSegmentAndTheirPage`. The two older tests of a destroyed page now destroy the lists too.

**Cost.** A store keeps about 25 more bytes for each paged copy, in memory and in its file. By arithmetic that is 8 MB on each of 200 stores for three days of backlog. After an upgrade, control reads each page once.

## When the lists are lost too

**Found by** reading what this fix had left: an intact segment whose record was gone from its page and from both lists stayed dead time.

**Fix.** The ledger guesses such a record from the store's offer, and uses the guess only if it can prove it (`ledger/filer/pageguess.go`). The proof is in the page's summary, which now has *prints* (`pagefile/prints.go`). One sum of 128 bits covers about 48 segments, and Gaussian elimination finds the guesses that add up to it. So losers among the guesses do no harm, and a destroyed segment spoils only its own group. A segment that had lost some IDs has a print of its own, and is proved once its rivals have been judged.

**Tests.** `TestASegmentIsJudgedWithoutItsPageAndItsLists` and `TestPrintsProveTheWinnersAndNeverALoser`. Three older tests of records that cannot be had back now use a page without prints.

**Cost.** A third of a byte for each paged segment, in control's memory and database. By arithmetic that is 10 MB for three days of backlog. It needs site version 2.

**What no fix can cover.** A segment still waits for a disk to return if its page and both its lists are lost, and either the page is from site version 1, or another segment of its group is lost with both copies and both lists. Some such case must remain. Let two segments have different verdicts on the same IDs, and let one of them be destroyed together with every record of which had won. The disks are then the same whichever won. If the survivor had lost, using it changes a decision that a reader may have seen. Telling the two apart takes a surviving bit for each segment, which is one more copy of the record, and that can be lost as well.

## A bug of that fix: wrong counts of paged copies

**Found by** the simulation, with seed 1848: "the pages list 3 copies on store-2, but 2 are counted". The 300 schedules that I had run did not show it.

**Cause.** A guessed record names the copies that exist now, and not those that the page listed. So the page's counts did not reach zero as its segments left. When the page ended, the remainder was taken off the stores' counts a second time.

**Fix.** A guess leaves the page's counts alone, and a destroyed page that ends is not counted out again.

**Test.** `TestGuessedRecordsWithFewerCopiesLeaveTheStoresCountsRight`.

## One destroyed segment cost 47 others, and old pages had no prints

**Found by** the reviewer of the proof above, who showed that the code gave up on more than the proof covers.

**Fix.** The segments are now grouped in three independent ways, and one sound group proves a segment. A segment that would share all three groups with another gets a print of its own, so one destroyed segment never costs another, whatever the page's size. After `upgrade finish`, the ledger reads six old pages a second and gives them prints.

**Tests.** `TestADestroyedSegmentKeepsNoOtherFromBeingProved` and `TestThePagesOfSiteVersionOneAreGivenPrints` failed without the fix. `TestOneDestroyedSegmentCostsNoOtherInAPageOfAnySize` tries every segment.

**Cost.** A byte for each paged segment, which is 30 MB for three days of backlog. Pages of under 50 segments take 8 bytes for each.

**What is left.** A segment waits for a disk if each of its three groups has a destroyed segment. By arithmetic, 10 destroyed segments in a full page cost 1.5 others, and 50 cost 130 (`TestManyDestroyedSegmentsCostNoOthers`, which is expected to fail). Proving every possible set of survivors takes a print for each segment, which is the memory that pages exist to save.

## A roll for each page

**Fix.** Each page now has a *roll* (`ledger/filer/pagerolls.go`), with a print of 64 bits for each segment, and the whole record of each segment that has lost some IDs. The second part covers a segment whose rival is destroyed, which no guess can. The roll is in control's database, under a key that a leader neither loads nor mirrors, and is fetched only when the page is destroyed.

**What was rejected.** The same prints in the summary would be 330 MB of text for three days of backlog, which every new leader loads and every mirror holds. Today's whole leader takes 700 MB. An erasure code over the prints would stay at a byte for each segment, but give up once an eighth of a page is destroyed. Both figures are arithmetic.

**Test.** `TestEveryIntactSegmentIsJudgedHoweverManyOthersOfItsPageAreDestroyed` destroys half of a page's segments, also after a recovery.

**Cost.** By arithmetic, 11 bytes of control's disks for each paged segment, or 110 MB for each day of backlog. Rolls of the right size for three days made a database of 335 MB, and etcd's quota is off. But a new leader did read them, all at once, to check the database's sum, which took 330 MB of heap. It now reads 256 at a time, in 50 MB. The check still adds 0.4 s to a takeover, and 330 MB of mapped file. After `upgrade finish` and after a recovery, the ledger reads six pages a second to write their rolls. The roll of a page that a recovery has lost stays in the database.

**The limit.** A segment S still waits for a disk if its page, its lists and its roll are all lost, or the roll is not written yet, and the summary's prints do not prove it. Those prints then tell of S only through sums that also cover the random name of a destroyed segment. Take two histories in which a destroyed segment T has the same IDs as S, and which differ in which of the two won. Every record of the winner is gone in both. The sums differ, but to tell which they fit, one must try all 2^64 names of each destroyed segment in a group. So S cannot be used without the risk of changing a decision. Any number of further copies of the record ends in the same case.
