# Residence passed a second among hung and limping farm nodes (open)

**Found by** a rerun of the cases that passed at the third release. The scenario has 12 farm nodes at 4,000 events/s, with 2 ms in stage one and trains of events that cost 50 times that. One node after another hangs for 6 s, and two run at a fifth of their speed from 20 s on.
At `4bd0615`, on a real disk, the worst residence was 1,090 ms against a limit of 1 s. Nothing was lost. At `71cb2be`, with the stores in memory, it was 645 ms.

**Cause.** Not found. The worst came within 3 s of the two nodes' slowing, and is the age at which a readout spills. One of them may have been the dispatcher's host.

**What failed.** The scenario needs 20 idle cores. Half of it, on a busy machine, was simply short of processor, and showed nothing.

The dispatcher's model does not show it either. With 12 builders, trains, a hung node and two at a fifth of their speed, the worst residence was 0.4 to 0.7 s in 12 cases. It reached 1.1 s only in six cases with so small a farm that events were parked unjudged. So this bug has no test.
