# One node's panics under stage two's constants needed no second word

**Found by** the second tester of decisions, with `sick_node_panics_under_stage_two_constants.py`: up to 254 of 600 Z went to `debug`, and missed their stream.

**Cause.** A node's word stood if the algorithm had returned on some event of the task. That was noted by algorithm, so stage one's instance vouched for stage two's.

**Fix.** It was first noted by instance. Those notes had 64 bits, so in a menu of over 32 algorithms two instances could share one, and vouch for each other. Now [every panic needs a second node](a-sick-nodes-panics.md), and the notes are gone.

**Test.** `TestAPanicUnderStageTwosConstantsIsNoted`.
