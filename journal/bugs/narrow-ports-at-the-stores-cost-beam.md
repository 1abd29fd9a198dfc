# Narrow ports at the stores cost beam

**Found** by [the tester of the floor](../checks/the-floor-and-the-faster-path.md), who lost up to 3.9 s as a spill filled. The dispatcher's rig showed the same at low rates.

**Cause.** Six slices may always be in flight, and nothing bounded their size by the stores' speed. Once a backlog had formed, six full slices of level 0 were 3.8 s of work for the stores. A write cannot be taken back, so the top level waited behind them.

**Fix.** While the stores are at their limit, six live slices below the top level take them at most half of `readout_buffer` (`planner/writepace.go`).

| Design | Seconds lost by 54 sites with narrow ports | By 54 whose syncs take 0.3 to 1.2 s |
|---|---|---|
| Before | 20.8 | 137 |
| The bound at every level | 0 | 265 |
| Half of that bound | 0 | 472 |
| The bound below the top level, as kept | 0 | 136 |

A slow sync takes as long for a small parcel, so the limit follows the slices down. The top level ends that, and needs no bound, since no step comes after it.

**Test.** `TestNarrowPortsAtTheStoresCauseNoDeadTime`. The tester's fills were not repeated on real processes.

**Cost.** The sites with slow syncs drop a tenth more of the low-priority stream, and those with narrow ports 4% more.
