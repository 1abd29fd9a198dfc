# A sparse board passed in a backlog

**Found by** the tester of the good list, at `80f17e2e`. A board with a hit in 5% of 1,000 events a second was dead for 6 s of a backlog. It missed 300 hits, and its blocks were good.

**Cause.** Each node samples live beam 40 times a second, but a stretch of backlog was sampled only by the one node that built it. Those samples would have had 12 hits, which is too few to miss. A farm of one node had the same weakness in live beam.

**Fix.** A node makes up for the samples of the stretches that others built. It also searches the events around each sample for a hit of any board that is at rest, and those comparisons count like samples. A search stops at the first hit, so that a burst does not make a board seem busy.

**Tests.** `TestASparseBoardThatSticksInABacklogIsFoundAsInLiveBeam`, `TestASparseBoardIsJudgedByMoreThanTheSamples` and `TestChanceMakesNoSearchedBoardStuck`.

**Cost.** [The design](../good-only-on-evidence.md#comparisons-not-samples) has the times. A record has up to two more counts for each board that is at rest.
