# A backlog at one destination stopped the others

With 130 runs waiting at a destination that was down, the sound one got none of run 131's blocks.

**Found by** the tester of the movers.

**Cause.** The orders had the oldest 128 runs that any destination lacked, and the very last.

**Fix.** Each destination gets its 64 oldest and 64 newest runs that lack blocks, and as many that wait only for their end or the hook.

**Test.** `TestOneDestinationsBacklogKeepsNoRunFromAnother`.

**Cost.** The orders can be longer when several destinations are behind on different runs.
