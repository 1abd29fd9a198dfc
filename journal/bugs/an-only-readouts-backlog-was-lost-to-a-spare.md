# A spare cost a site's only readout the backlog of an ended fill

After `backlog left`, the readout rebooted, and its place went to a spare that had the boards' feeder. The backlog was closed as dead time, although the old machine's spill had all of it.

**Found by** the author of [the relay for ended fills](a-spare-lost-an-ended-fills-backlog.md), which relied on other readouts.

**Cause.** There were two. Control listed an ended fill only while a readout that had its place said that it held the fill. And the dispatcher took the fill's blocks only from readouts' marks.

**Fix.** If every readout has left the backlog on a former holder, the ledger lists the fill by itself until the backlog has results. The orders then give the blocks that are unbuilt, and the dispatcher takes those in place of marks. A new leader that has never heard the holder also finds the backlog in the ledger.

**What was weighed.** The spare could pass on the old machine's marks as it does grants. But a restart moves those marks back to before the spill, and the ledger already has the blocks. The spare could also name the fill in its heartbeats, but it hears of the fill only from orders that list it.

**Tests.** `TestASitesOnlyReadoutKeepsTheBacklogOfAnEndedFillBesideASpare` replaces the expected failure. It records the site's other readouts as absent, where the old test only left them unheard. `TestABacklogThatEveryReadoutOnlyRelaysIsBuiltInTheLedgersBlocks` and `TestABacklogThatOnlyAFormerHolderHadIsLostOnceThatIsWrittenOff` cover the dispatcher and the spare.

That left out [a site whose other readout is only masked](a-masked-readout-kept-a-backlog-from-a-spare.md).

**Cost.** If the old machine is dead, the backlog waits for `write_off_after` or for `node move`. Meanwhile the orders have about 50 bytes more for each of its blocks.

**On real processes,** 3,436 of the fill's 4,500 events were dead time before the fix. None was after it, in one run with a restart of control and one without. With the old machine dead for good, the run drained after `write_off_after`.
