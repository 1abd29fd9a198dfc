# A drill failed on a starved machine

The checker's `readout-gone` drill, with seed 17, once failed CI after 120 s, while 15 sites ran at once. Which promise it saw broken is still not known.

**Found by** CI (H2). That run's verdict and record were not kept.

**What was tried.** The same seed and length ran 12 times, at a lowered priority on a machine whose load was 50 to 110: six times with the whole site on two shared cores,
and six times on one. Every promise held each time.

**What is known.** A drill takes about 40 s, and 120 s fits one wait that ran into the checker's patience of 90 s. That suggests `progress`, which is a time limit, but does not show it.

**Fix.** None, since no fault was shown. Fewer sites [run at once](../sites-at-once.md).
