# An old run's payload switched a line off for a numbered run (W4)

**Found by** the tester of the record, on the first fixes of the payloads. Between fills, run 1's bad payload switched lines off, and run 100 rejected 108 of 376 events although it had a sound payload.

**Cause.** Between fills, control took the next number's first block for the coming one, and run 1's payload would have been carried over to that.

**Fix.** Between fills, failures with a payload switch nothing off.

**Tests.** `TestBetweenFillsNoPayloadCountsAsTheComingBlocks`.

**Cost.** If the next run does get the bad payload, its lines go off a few seconds into the run.
