# One node's panics under stage two's constants needed no second word

**Found by** the second tester of decisions, with `sick_node_panics_under_stage_two_constants.py`: up to 254 of 600 Z went to `debug`, and missed their stream.

**Cause.** A node's word stands if the algorithm has returned on some event of the task. That was noted by algorithm, so stage one's instance vouched for stage two's.

**Fix.** It is noted by instance, as crashes are.

**Test.** `TestStageOnesInstanceDoesNotVouchForStageTwos`.

The notes have 64 bits, so in a menu of over 32 algorithms two instances can share one, and vouch for each other.
