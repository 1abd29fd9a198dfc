# A previous payload that the farm refused stopped stage two

**Found by** the tester of the record, on the first fixes of the payloads. A new release refused the previous payload, to which a full buffer made its blocks fall back, and 26,595 of 82,000 events were dead time. An older run's late payload, carried over to a run in the new format, stopped stage two in the same way.

**Cause.** Nothing followed from a refusal. A task also remembered the refused version after its blocks had been given another payload.

**Fix.** Once every node refuses a payload that was not given for a block, the block waits. A full buffer then gives it the default. A task forgets a version that none of its blocks would get.

**Tests.** `TestAPreviousPayloadThatTheFarmRefusesGivesWayToTheDefault`.

**Cost.** Control keeps this in memory only, so the farm tries the payload again now and then. A first fix refused the start instead. That also refused the ordinary way to change a format, in which the new payloads come after the start (`new_payload_format_cannot_be_stored.py`).

## An older run's late payload still made a newer run wait

**Found by** reading the fix above. Run 2 had a release with a new format, did not wait for payloads, and was being judged with the default. Run 1 then got its payload, which run 2 took over and refused. Run 2 now waited until the buffer was full.

**Fix.** A node says when an algorithm has itself declined its payloads. Once all nodes refuse them, a run passes over those that an earlier run was given after it began, and so keeps what it had. A payload that the farm merely cannot fetch still makes the block wait.

**Test.** `TestAnOlderRunsLatePayloadDoesNotHoldUpARunThatDeclinesIt`.

**Cost.** One more field in a node's report of a failed task. A new leader has the farm try the payload once more.
