# An uncabled spare's marks put 8 s of beam into one good block

**Found by** the tester of [the only readout's trial](an-only-readout-stayed-on-an-uncabled-spare.md), with `turns.py`. The beam began during the turn of a spare whose driver marked by the clock. One block of 1 s got 4,000 events where its neighbours had 500, and had no flaw.

**Cause,** by reading. The spare's marks closed the blocks of its turn as empty. The holder then brought the events that its ring had kept, and they all fell in the next block.

**Still open.** No fix has been tried. The block in which a place changes hands could be given the flaw `outage`. `TestOpenBugASparesEmptyMarksCrowdTheNextBlock` is the expected failure.
