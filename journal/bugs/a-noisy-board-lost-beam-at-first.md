# A noisy board lost beam at first

**Found** in the dispatcher's rig, and on real processes, where up to 0.1 s was lost in each spell.

**Cause.** [The floor](../a-floor-under-the-ladder.md) lowered its mark for a short ring only after it had risen once. At 65%, a ring of 0.3 s leaves 75 ms to act.

**Fix.** The mark always leaves 0.5 s of room, down to a fill of 30%. A ring of the usual length has the same mark as before.

**Test.** `TestABoardThatTurnsNoisyCausesNoDeadTime` was an expected failure.

**Cost.** A short ring meets the top level sooner. In the test's first 3 s, 2.4 s of the low-priority stream are dropped in place of 1.5.
