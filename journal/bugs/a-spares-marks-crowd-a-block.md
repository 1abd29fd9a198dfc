# An uncabled spare's marks put 8 s of beam into one good block

**Found by** the tester of [the only readout's trial](an-only-readout-stayed-on-an-uncabled-spare.md), with `turns.py`. The beam began during the turn of a spare whose driver marked by the clock. One block of 1 s got 4,000 events where its neighbours had 500, and had no flaw.

**Cause.** The spare's marks closed the blocks of its turn as empty. The holder then brought the events that its ring had kept, and they all fell in the next block. A boundary that has been decided stands, and nothing checked that the readouts still agreed with it.

**Fix.** A block that does not begin where the readouts' marks do gets the flaw `outage`. The vote checks that as the block ends. A new dispatcher votes afresh and sees nothing wrong, so the ledger also sets the flaw whenever it has to move a reported block's start.

**What was weighed.** If a borrower's marks did not count until it had a fragment, the blocks would be right as well as honest. But no block would then close in a fill without beam. Flagging each block in which a place changes hands would also have caught sound ones, whose feeder sent everything again.

**Test.** `TestABlockThatASparesEmptyMarksHaveCrowdedIsNotGood` failed in each of its three cases. On real processes, the crowded block had 4,180 events and the flaw, and the blocks after it were good.

**Cost.** The beam of such a turn is saved, but is in no good block. The vote looks at one more boundary for each block.
