# A replaced dispatcher's prescale level stayed for ever

**Problem.** After an overloaded fill in which the dispatcher had changed, the status showed prescales for ever, and `kestrel fill` failed with "the recovery made no progress". No event was prescaled meanwhile. The slow readouts and builders that the old dispatcher had named could stay too.

**Cause.** A node that is outranked goes on dispatching for a moment if it still has a builder, but no longer leads. It published its gauges for the last time at that moment, and took the level from its live dispatcher. Control shows the highest level of any node. In a fill of 480 readouts with 36 changes of dispatcher, the dispatcher had level 0, and `readout-0` had reported level 11 since the middle of the beam.

**Fix.** All of those gauges now come from `Health`, which is zero on a node that does not lead. `TestAReplacedDispatcherLeavesNoPrescaleLevelBehind` was seen to fail. It needs a builder that is slow to follow the summons, which is why a lightly loaded site never showed the fault.
