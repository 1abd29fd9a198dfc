# A noisy board lost beam at first

**Found** in the dispatcher's rig, and on real processes, where up to 0.1 s was lost in each spell.

**Cause.** [The floor](../a-floor-under-the-ladder.md) lowered its mark for a short ring only after it had risen once. At 65%, a ring of 0.3 s leaves 75 ms to act.

**Fix.** While the backlog grows by over a quarter of the beam, the mark leaves 0.5 s of room, down to a fill of 30%. A ring of the usual length has the same mark as before.

**Test.** `TestABoardThatTurnsNoisyCausesNoDeadTime` was an expected failure.

**A regression.** The first fix lowered the mark whatever the backlog did. The tester of the limits gave a site syncs of 100 ms and a ring of 0.51 s. Its steady residence of 0.24 s was over the mark, no level lessens that, and 7,265 of 8,000 events went unexamined where the earlier program shed none. Hence the condition on growth (`TestASteadyBacklogInAShortRingDoesNotRaiseTheFloor`). Once the floor has had to rise, the lower mark holds without it, as it did before either fix.

The same tester saw `noisy_board_keeps_the_ladder_down.py mild` lose 59 events in one run of two, in the middle of a spell, as the ladder came down. That is the known issue of a port that is far too narrow for whole events, and neither fix addresses it.

**Cost.** A short ring meets the top level sooner. In the test's first 3 s, 2.4 s of the low-priority stream are dropped in place of 1.5.
