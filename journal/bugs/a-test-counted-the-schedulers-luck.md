# A test of the readout's turns counted the scheduler's luck

**Found by** a model that read the tests for dependence on chance. `TestAReadoutThatIsBehindAnswersTheGrantsThatHaveArrivedOldestFirst` passed if a third of its rounds were in order. It is not known to have failed.

**Cause.** A sender yields once, so that the others can join the queue. Go's scheduler now and then comes back to it before they all have. That costs a real readout next to nothing, but left the test with only a share to check.

**Fix.** The test replaces the yield by a sleep of a nanosecond in its bubble, which ends only when all the others have run. Its orders are seeded, and it demands that all 100 rounds are in order.
`TestASenderLetsOtherGoroutinesRunBeforeItTakesItsTurn` checks that the real queue does yield.
