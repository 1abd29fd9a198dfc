# Scrubbed events fell back to two copies when their block completed

A scrub had put an open block's saved events on three racks. The block completed, the two stores with its new archive were destroyed, and the third store deleted its result.

**Found by** the tester of the leads. The manual had called it a limit.

**Cause.** An archive on two racks was taken to replace a result on three.

**Fix.** If a scrub has covered a result of a block, or the block has been revised, all its results stay on record until its archive has a third copy. If the archive is destroyed before then, the block opens again and is archived anew, at the next revision. Results from after the scrub may have been on just those two stores, and their IDs then count as destroyed.

**What was dropped.** Archiving anew from whatever results happen to remain could give a transferred block a poorer revision. So it is done only while none of the block's results has been deleted.

**Test.** `TestScrubbedEventsOutliveTheTwoStoresOfTheirNewArchive`.

**Cost.** Those blocks' results stay for about a second longer.
