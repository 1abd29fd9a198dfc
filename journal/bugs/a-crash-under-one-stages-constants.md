# A crash under stage two's constants failed stage one's lines

An algorithm that exited only under `stage2_calibration` was convicted as a whole, so a line that used it only in stage one lost the event.

**Found by** the tester of decisions: a protected line that had passed was marked `failed`, and the event was in `debug` but not in its stream. A panic in the same place gave the right record.

**Cause.** The child showed which algorithm it was in, though it has an instance for each stage's constants.

**Fix.** It shows the instance, and only that one is left out of the next try. That also holds the other way round, for a crash under stage one's constants alone.

**Test.** `TestACrashUnderOneStagesConstantsFailsOnlyThatStagesLines`.

**Cost.** `replay` reports an event that an earlier release recorded wrongly in this way as differing.
