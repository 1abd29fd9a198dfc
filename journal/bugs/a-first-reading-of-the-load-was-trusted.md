# A needed farm node could be retired on a first reading of the load

**Found by** the tester of the guards. With a `readout_buffer` of 20 s, a true load of 0.77 read as 0.61 in a run's first seconds, and `node retire` let one of four farm nodes go.

**Cause.** The dispatcher's estimate starts at zero, and is an average over a time that grows with `readout_buffer`. The guard took any load above zero as measured.

**Fix.** The guard divides a young reading by the least share of the true load that it can show at the fill's age, which is `1 - exp(-age / readout_buffer)`. If the nodes that would be left could not bear that, the command waits. Waiting for three times the buffer whatever the load would have been simpler, but would hold up a nearly idle site for a minute.

**Test.** `TestAFirstReadingOfTheLoadIsNotTrusted` replaces the expected failure.

**Cost.** With the default buffer, a retirement or a drain that leaves little to spare can wait until 8 s into a fill.
