# One mark with too late a time stopped a ring until then

**Found by** the tester of the feeders. One flipped bit cost 160 refusals and 660 events (`mark_with_a_wrong_time.py`).

**Cause.** Only a mark's ID was doubted. Its time was taken at once, so later marks went back. Package `feeder` and the C header had the same fault.

**Fix.** A mark whose time leaps ahead of both the clock and the last mark waits for the next, and is left out if that is earlier. The libraries do the same, and mark the events before it meanwhile.

**Tests.** `TestAMarkWithTooLateATimeCostsOnlyItself`, for a ring and version 1, `TestOneMarkWhoseTimeJumpsAheadCostsOnlyItself`, and the header's check `time`.

**Cost.** A feeder that runs ahead of the clock in long steps has each such mark taken one step later. Marks at boundaries are never held, since a stop waits for them.

**What the tester of the fix found.** The next packet, if the mark's ID was too high as well, and the connection's end both accepted the doubted mark with its wrong time (`wrong_mark_is_still_taken.py`). The connection's end accepted a wrong ID too.
An early mark that an event contradicts is now left out. At a connection's end, a mark that leaps is moved back to just after the last event sent. Leaving it out there would lose the last events of a feeder that runs ahead of the clock, and closes without `end`.
The tests are `TestAMarkThatIsWrongInTimeAndIDCostsOnlyItself` and `TestAWrongMarkBeforeABreakCostsOnlyItself`, for both versions.

A fixer's random trial showed one more: a mark with too high an ID that trailed its events was corrected to cover all that had been sent, which moved later boundaries. Inside a block it is now left out (`TestAWrongMarkThatTrailsItsEventsMovesNoBoundary`).
