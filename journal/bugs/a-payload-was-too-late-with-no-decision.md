# A payload was too late for blocks with no decision of stage two

A release refused the payload that a run carried over. A sound payload was then too late for 18 of the run's 19 blocks, and the run never drained.

**Found by** the tester of the releases.

**Cause.** Any result fixed the payloads of all its blocks, even if it had only stage one's rejections there.

**Fix.** A commit says where its task has decided events. The result's record lists the other blocks, as it already did for a split task. A closed block counts as decided only if one of its versions has stage two's payloads.

**Test.** `TestAResultWithNoDecisionOfStageTwoFixesNoPayload`, `TestACommitSaysInWhichBlocksItHasDecidedEvents`, and the model in `payloadmodel_test.go`.

**Cost.** Commits have a new field, `decided`, which the previous program ignores. A block that is closed and filed still counts as too late, but it has nothing left to judge.
