# A noisy board kept the ladder down (Y2)

One board turned noisy, so that its readout's ring lasted 0.3 s and its port carried 37% of the bytes. For seconds on end the level was 0, while 95 to 100% of the beam was dead time. Milder noise lost 592 to 742 events in five spells, although the top level had ample room.

**Found by** the tester of the live path, on real processes.

**Cause.** What a dropped attempt had fetched counted as delivered, so the site never seemed short. The branch for dead time needed 1.5 s of steady results, which a collapsed site lacks, and then chose its step by the same estimates. Under the milder noise the ladder kept coming down, and the short ring could not absorb that.

**Fix.** [The floor](../a-floor-under-the-ladder.md) rises on the ring's fill, and from a lower fill once it has had to rise.

**Test.** `TestANoisyBoardHasNoDeadTimeOnceTheLadderIsClimbed`. It now counts all dead time, and not only that below the top level.

**Cost.** The level swings between the top and the lowest that carries the beam, so more is shed than is needed.

**Still open.** The first rise comes too late for so short a ring. It cost 26 to 100 events of a beam of 1,000 a second, as in `TestOpenBugABoardThatTurnsNoisyCausesDeadTimeAtFirst`. A low mark from the start would avoid some of that, but a large site whose calm slices take a third of such a ring would then shed with no shortage.
