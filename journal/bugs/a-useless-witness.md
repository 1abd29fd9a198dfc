# A suspect waited for a farm node that reached no store

**Found by** the second tester of decisions, with `suspect_waits_for_a_useless_witness.py`: 85 s after an event made an algorithm exit, the run was still draining.

**Cause.** Any node that asked for work counted as able to confirm the crash.

**Fix.** A node is not waited for once its tasks have only failed for 30 s in which another node's did not. Failing for 30 s would not do as the rule: after a fault of all stores, the first node to work again would convict alone.

**Tests.** `TestACrashDoesNotWaitForANodeWhoseTasksAllFail` and `TestAFaultThatHitsAllNodesMakesNoWitnessUseless`.
