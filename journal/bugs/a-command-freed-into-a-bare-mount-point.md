# `transfer --free` freed into a bare mount point

The mount of one of the site's destinations had gone, and the movers had stopped. The command still freed a run into that folder, and none of its 54 saved events could be read once the disk was back (L7).

**Found by** the tester of the clients, in 2 runs of 2.

**Cause.** Only movers looked for a destination's mark.

**Fix.** The status gives each destination's mark. The command learns the marks as it starts, and looks for the right one before each batch. Control does the same when it checks a call of `blocks/free`.

**Test.** `TestACommandFreesIntoASitesDestinationOnlyIfThatHasItsMark` failed without the fix, and the tester's script passed 3 times of 3.

**Cost.** One more listing of a folder for each batch.

Our first attempt compared only the URLs' spelling, so a link passed it by. The tester of the fix pointed that out, and the test now goes through a link.

## Still open: a second destination that loses whole runs

The same tester removed two whole runs from the second of two destinations. Three more runs were freed with no alarm, since other runs are patrolled only where the site reads them. That has [its own entry and fix](a-second-destination-lost-whole-runs.md).
