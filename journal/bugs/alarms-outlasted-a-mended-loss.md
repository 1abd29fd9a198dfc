# Two alarms outlasted a loss that was mended

After every lost run had been taken back and every block was complete, `data_destroyed` and `run_lost` stayed, and `scrub` failed.

**Found by** the second tester of the stores.

**Causes.** The lost history had judged and deleted some parked segments, so the recovered ledger counted them as destroyed. Nothing ever forgot a destroyed buffer segment or page. And the news that "any run" with certain numbers was lost was never matched with the runs that returned.

**Fix.** Such a segment or page is forgotten once all its blocks are complete and safely archived (`ledger/filer/outlived.go`). The news ends once every one of its numbers is accounted for.

**Tests.** `TestNothingCountsAsDestroyedOnceLostArchivesHaveReplacedIt` and `TestNumbersThatMayBeLostAreAnnouncedOnlyUntilAllAreBack`. The tester's case then ended with neither alarm.

**Cost.** None.
