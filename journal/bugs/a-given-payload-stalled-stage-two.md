# A given payload that its blocks' release refused stalled stage two

After a change of format under beam, the old job's payload for the whole run was accepted, and a third of the events became dead time. So did a payload for the coming run that only a newer stored menu could use, once `run next` began that run.

**Found by** the tester of the clients.

**Cause.** A payload was tried only with its first block's menu, and a given payload never gave way.

**Fix.** A payload is tried with each release among its open blocks, up to six. If a block's algorithm still declines it, and every node refuses it, the block waits for another. A full buffer gives it the default, and the block says so. `run next` itself tries nothing, since it must not fail or lag for stage two's sake.

**Tests.** `TestAPayloadIsTriedWithEveryReleaseThatItWouldReach` and `TestAGivenPayloadThatTheBlocksReleaseDeclinesCausesNoDeadTime`.

**Cost.** A put takes a set-up for each release. After a change of format, the old job must name its blocks.
