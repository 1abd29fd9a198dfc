# A stop was placed long after its record

**Found by** the checker's drill `majority`, with seed 108. Control recorded `run stop` at 32.6 s, and the run ended at 36 s. The checker allows 2 s and a block. No event was lost.

**Cause.** The stop reached a leader that had just been elected. A new leader places a stop only once the dispatcher has reported to it. One control node was paused, and the dispatcher's call spent its timeout there first. So the stop was recorded at once, and placed some 2 s later.

**Options.** Placing the boundary by the time of the command would have kept the rule, but the boards go on meanwhile, and their sound blocks would have become a tail. Letting the checker count from the placing would have weakened it.

**Fix.** For its first 6 s, a leader holds a stop until it can place it. The boards stop at the same moment as before, and the history now agrees with the run's end. If no dispatcher reports in that time, the stop is still recorded first and placed later.

**Test.** `TestANewLeaderRecordsAStopTogetherWithItsBoundary`, and that seed in the checker's `TestCutsAndPower`.
