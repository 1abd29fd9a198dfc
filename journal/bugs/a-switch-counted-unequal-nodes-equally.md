# A switch counted unequal farm nodes equally (H9)

**Found by** the developer of the releases (K62). Two ready nodes with one worker each were "enough" beside a node with 100 that was still setting up.

**Cause.** The share of the farm that the beam needs was applied to the number of nodes.

**Fix.** Each farm node gives its number of workers in its heartbeat, and control counts those. A node of an earlier version counts by the site file, or else as an average one.

**Test.** `TestASwitchWeighsFarmNodesByTheirWorkers`, which was an expected failure.

**Cost.** One more field in the heartbeat, which earlier versions ignore.
