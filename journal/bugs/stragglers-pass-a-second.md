# Residence passed a second among hung and limping farm nodes (open)

**Found by** a rerun of the cases that passed at the third release. The scenario has 12 farm nodes at 4,000 events/s, with 2 ms in stage one and trains of events that cost 50 times that. One node after another hangs for 6 s, and two run at a fifth of their speed from 20 s on.
At `4bd0615`, on a real disk, the worst residence was 1,090 ms against a limit of 1 s. Nothing was lost. At `71cb2be`, with the stores in memory, it was 645 ms.

**Cause.** Not found. The worst came within 3 s of the two nodes' slowing, and is the age at which a readout spills. One of them may have been the dispatcher's host.

**What failed.** The scenario needs 20 idle cores. Half of it, on a busy machine, was simply short of processor, and showed nothing.

The dispatcher's model does not show it either. With 12 builders, trains, a hung node and two at a fifth of their speed, the worst residence was 0.4 to 0.7 s in 12 cases. It reached 1.1 s only in six cases with so small a farm that events were parked unjudged.

A later sweep found it in the model when a quarter of a farm that is 70% busy slows to an eighth, and writes take 50 ms. The slices that those nodes already have keep advancing, so they are hedged late. `TestOpenBugLimpingNodesTakeResidencePastASecond` shows that. We do not know whether the real case had the same cause.

In that sweep, 24 sites passed 1 s with at least half of their nodes sound. Two cures failed:

| We tried | Sites that still passed 1 s |
|---|---|
| Allowing hedges while the beam waits for the farm | 24 or 25, by the variant |
| No longer excusing a slice while its stage one advances | 21. About as many sites had more dead time as had less |
