# Narrow farm ports were given slices twice

**Found** by [the tester of the floor](../checks/the-floor-and-the-faster-path.md): farm ports that suddenly narrowed cost 0.15 to 0.8 s of beam.

**Causes.** Three remedies added to the ports' queues. Every slice on a short site is old, so each became due for a hedge. Slices that were nearly at the top level were taken back. And all of those went to the builder that seemed quickest.

**Fix.** On a short site, a slice is due only if a new attempt is likely to be twice as quick, or would be at the top level. Slices in the top third of the levels are not taken back. Retries on a short site go to the builders in their usual order.

| Design | Seconds lost by 54 of the rig's sites, in 20 s each |
|---|---|
| Before | 19.3 |
| Each of the three alone, in that order | 14.1; 13.6; 12.8 |
| All, with no exception for the top level, and levels told apart by their declared costs | 3.6, but wrong estimates then cost up to 2.3 s each |
| As kept | 7.5 |

**Test.** `TestNarrowFarmPortsCauseNoDeadTime`. What was left was due to [large slices](narrow-farm-ports-got-large-slices.md).

**Cost.** None was seen. The rejected designs are in the commit "Try designs for narrow ports at the farm and the stores, behind switches".
