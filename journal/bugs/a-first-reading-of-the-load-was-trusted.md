# A needed farm node could be retired on a first reading of the load

**Found by** the tester of the guards. With a `readout_buffer` of 20 s, a true load of 0.77 read as 0.61 in a run's first seconds, and `node retire` let one of four farm nodes go.

**Cause.** The dispatcher takes the beam's rate over a quarter of `readout_buffer`, which at first reaches back before the fill's start. The guard took any load above zero as measured.

**Fix.** The guard divides a young reading by the share of that window which has passed, less the lag of the status. That gives the tester's figures: 0.77 × (6 s − 2 s) / 5 s is 0.61. If the nodes that would be left could not bear the result, the command waits.

**What failed.** The first fix (`85665fe3`) guessed that the estimate was an exponential mean over the whole buffer. With a buffer of two minutes it held up a retirement for minutes, and a system test failed in a full run.

**Test.** `TestAFirstReadingOfTheLoadIsNotTrusted` replaces the expected failure.

**Cost.** With the default buffer, a retirement or a drain that leaves little to spare can wait until 2.5 s into a fill, and with a buffer of two minutes until 32 s.
