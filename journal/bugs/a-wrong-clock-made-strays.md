# A wrong clock made strays of sound packets

**Found by** seed 502967 of the simulation, at commit `6bc0ac2`. It was a real loss.

**Cause.** A packet that has lain in a ring for a second longer than the marks lag behind the clock cannot belong to a later mark, and is freed as a stray. A replaced readout had a clock that was 58 minutes behind, so the marks seemed not to lag at all. Its feeder did lag, and its first marks covered events from before the ring existed. The packets that were waiting for their own marks were freed.

A real readout corrects its buffer's clock at a dispatcher's first call, which the simulated one does not do. So in the product this needed a readout that no dispatcher had called, or a dispatcher with the same wrong clock.

**Fix.** If a mark is ahead of the clock, the clock proves nothing. A packet whose own beam time is after the mark is then kept.

**Test.** `TestAClockThatIsFarBehindMakesNoStraysOfPacketsWhoseMarksAreLate`.

**A smaller step.** That fix was not enough. A later schedule set a clock back by 1.5 s, while a feeder lagged by more. The marks were then not ahead of the clock, and packets were freed again. A packet is now also kept if its time is after the mark and at most 30 s ahead of the clock. The cost is that a stray with such a time stays until the marks pass it, unless other packets overtake it first. The test is `TestAClockThatHidesALagMakesNoStrays`.
