# A stepped clock falsified the run's live time

After a step of ten minutes, the status gave a live time of 99.8% where 95.9% was true, and raised `block_stalled`.

**Found by** the tester of clients' records: `step_falsifies_status.py`.

**Cause.** The monitor and the backlog's age counted from the run's recorded start, which is a time of the wall clock.

**Fix.** Both count from the start that the leader keeps on its monotonic clock. The recorded start, which users see, does not change.

**Test.** `TestAStatusTimesTheRunByTheClockAsItIsNowSet`.

**Cost.** None.
