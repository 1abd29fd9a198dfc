# A feeder whose clock had been put right was ignored

A masked feeder's clock was 37 s ahead. The crew restarted it with the right clock and unmasked it. Half of all events were then `incomplete` until the true time reached its last wrong mark.

**Found by** the tester of the core.

**Cause.** The lane kept the wrong marks, so the new connection's marks were dropped as repeats.

**Fix.** When a connection joins a lane whose clock was far ahead, the lane's marks go back to the head, which is where the welcome tells the feeder to go on.

**Test.** `TestAFeederThatReturnsWithItsClockPutRightIsHeard`.

**Cost.** None.
