# A second restart dropped spilled events

A readout left out a whole spill record that overlapped an earlier one, though its other events were not released.

**Found by** the simulation, in schedule 810009217. The tester of feeders had noted it by reading.

**Cause.** A restarted readout cuts its batches elsewhere than the last process did. Once an old record is released, a new one may begin inside it.

**Fix.** The later record keeps the events that it alone has.

**Test.** `TestARestartKeepsASpillRecordThatOverlapsAReleasedOne`.

**Cost.** None.
