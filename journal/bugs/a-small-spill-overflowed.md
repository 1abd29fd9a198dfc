# A small spill overflowed before the ladder was climbed (Y2)

Under a steady shortage, the spills took 14 s to fill. At that moment 694 to 1,826 events became dead time, although prescales then carried the same beam.

**Found by** the tester of the live path, on real processes.

**Cause.** The tester suspected the estimate of the spill's room. A trace showed that the dispatcher stopped counting on the spill 1.4 s before it was full, which was in time. But it then fetched the slow readout last, which was [wrongly estimated to carry the beam](a-narrow-port-had-dead-time-again-and-again.md). By the time that the memory showed this, it was two thirds full, and each slice took 0.85 s.

**Fix.** While a spill is nearly full, [the floor](../a-floor-under-the-ladder.md) adds the next second's growth of the backlog to the memory's fill.

**Tests.** `TestASpillThatEndsRaisesTheFloorOnlyUnderASteepShortage`, and `TestALastingSmallShortageWithASpillNeverMeetsTheFloor` for the opposite case.

**Cost.** A steep shortage takes the top level for about a second as the spill ends.
