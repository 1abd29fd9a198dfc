# An outvoted readout held up the next fill

A start [leaves a spilled backlog for later](a-returned-backlog-cost-the-next-fill.md). It did not if a readout's event counter was wrong at the stop, and then waited until all was built.

**Found by** the author of that fix. It was a known issue.

**Cause.** An outvoted readout dropped the whole of an ended fill, so that its IDs past the end would make no tail. The dispatcher therefore could not let the fill end with a backlog.

**Fix.** Such a readout now hides only its IDs from the fill's end on, and keeps the earlier ones until they are built. The dispatcher's exception is gone.

**Rejected on paper.** To give that readout no say in the late fill would leave it holding the fill for ever, if it was away when the others finished.

**Test.** `TestABacklogWaitsForTheNextFillEvenIfAReadoutIsOutvotedAtTheStop`, with counters that are just ahead, far ahead and behind.

**Cost.** None. Below site version 4 the start still waits, since a readout of the previous release would drop its part.
