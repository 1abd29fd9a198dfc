# Two conditions could never change together

A release read two conditions in a new format. Each new payload was refused, and the run never drained.

**Found by** the tester of the releases.

**Cause.** Each was tried beside the other's previous payload, which its blocks were not going to use.

**Fix.** For a condition that the block still waits for, the default may stand in as well as the fallback. `conditions put` also takes several payloads, which are tried together and given in one commit.

**Test.** `TestAPayloadIsTriedBesideThoseThatItsBlockWouldUse`.

**Cost.** The request has a new optional field, `with`, which the previous program refuses. A trial can take two set-ups.
