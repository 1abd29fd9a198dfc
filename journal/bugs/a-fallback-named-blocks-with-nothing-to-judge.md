# A fallback named blocks with nothing to judge

**Found by** the tester of the control room (row Z5). `payload_fallback` named 13 blocks, and `blocks` marked five.

**Cause.** A result of stage two recorded the payloads of every block of its segment, so that the ranges would join up. That included blocks in which stage one had parked nothing. The alarm and `conditions list` read the ranges, and `blocks` reads the decisions. The tester's site was not kept, but a rare line gives the same symptom.

**Fix.** A block gets a range of fallback only with a decision.

**Test.** `TestOnlyBlocksWithADecisionAreSaidToHaveFallenBack`. On real processes, with a line that passes one event in 1,000, the alarm and the list had 15 blocks where `blocks` marked six. The list now has those six, and the alarm the last of them.

**Cost.** Blocks that fall back with empty ones between them have a range each. The alarm names the latest range, and `conditions list` has them all.
