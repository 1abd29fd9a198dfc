# `audit` blamed a freed run when its S3 server was down

Every block was a violation, although the audit passed before and after.

**Found by** the second tester of the readers, with `audit_blames_a_silent_destination.py`.

**Cause.** Only a store's silence was excused.

**Fix.** A destination's file is at fault only if it is missing, short or damaged. Any other failure leaves the audit unfinished.

**Test.** `TestADestinationThatDoesNotAnswerLeavesTheAuditUnfinishedAndViolatesNothing`.

**Cost.** None.
