# Narrow farm ports got large slices (Y2)

**Found** by the tester of the floor. It is what [an earlier fix](narrow-farm-ports-were-given-slices-twice.md) had left: farm ports that suddenly narrowed lost beam that the top level would have carried.

**Cause.** Once work queued, slices were cut to their full size. The builders' pace shrinks them only slowly, and to a quarter at most. On real processes a slice of 444 events took a narrow port over a second even at the top level, and was given up.

**Fix.** While the farm of a site with up to 80 readouts is short, a slice is one builder's part of what the site carries in 125 ms (`mostWhileShort` in `planner/slicesize.go`). It has at least 64 KiB for each readout.

| Design | Seconds lost by 36 of the rig's sites, in 20 s each |
|---|---|
| Before | 7.1 |
| The pace may shrink slices to 64 KiB for each readout | 1.8 |
| That, and 125 ms by the farm's own limit | 1.5, probably because the waits are often laid on a readout |
| That, and 250 ms by the scarcest limit | 0.5 |
| That, and 125 ms by the scarcest limit | 0 |
| As kept, which is the last bound alone | 0 |

**What failed.** The bound first held whichever port was short. Behind a readout's port, smaller slices cost more messages, the measured limit fell, and the slices shrank again. The rig lost up to 17 s of 20 so. There is now no bound if the stores have a limit, or a readout has one on its own evidence. A second version also dropped the bound for a readout whose processor was 40% busy. On crowded cores that lost 9,009 events in the second case below, so the processor must now be saturated.

**On real processes,** four builders' ports were narrowed four times in a fill of 1,000 events a second, for 9 s each time.

| Each port | Dead time before, in events | Now |
|---|---|---|
| 15 Mbit/s | 1,075, 0, 492 and 63 | None |
| 12 Mbit/s, of which the top level needs about four fifths | 2,370, 3,678, 2,000 and 2,407 | 890, 1,147, 1,367 and 958 |

**Tests.** `TestNarrowFarmPortsCauseNoDeadTime` allowed 10 s, and now allows none. It replaces the expected failure.

**Still open.** Ports that barely carry the top level still lose beam at first. `TestOpenBugFarmPortsThatBarelyCarryTheTopLevelCauseDeadTime` loses 20 s of 720, where it lost 92. Nothing was tried for a readout's narrow port, or for a starved readout of a large site, for which [no small rule is known](../taking-grants-back.md#why-not-on-a-large-site).

**Cost.** A short farm of a small site gets more slices. At 15 Mbit/s, 33,831 events went unexamined, against 31,996 and the 1,630 that were dead. Sites with over 80 readouts are not affected. The rejected designs are in the commit "Try bounds on the slices of a short site, behind switches".
