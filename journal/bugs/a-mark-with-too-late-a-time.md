# One mark with too late a time stopped a ring until then

**Found by** the tester of the feeders. One flipped bit cost 160 refusals and 660 events (`mark_with_a_wrong_time.py`).

**Cause.** Only a mark's ID was doubted. Its time was taken at once, so later marks went back. Package `feeder` and the C header had the same fault.

**Fix.** A mark whose time leaps ahead of both the clock and the last mark waits for the next, and is left out if that is earlier. The libraries do the same, and mark the events before it meanwhile.

**Tests.** `TestAMarkWithTooLateATimeCostsOnlyItself`, for a ring and version 1, `TestOneMarkWhoseTimeJumpsAheadCostsOnlyItself`, and the header's check `time`.

**Cost.** A feeder that runs ahead of the clock in long steps has each such mark taken one step later. Marks at boundaries are never held, since a stop waits for them.

**Still open.** The tester of the fix showed with `wrong_mark_is_still_taken.py` that the next packet, if the mark's ID is too high as well, and the connection's end both accept the doubted mark with its wrong time. No fix has been tried.
