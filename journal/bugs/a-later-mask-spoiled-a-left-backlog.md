# A mask of the next fill spoiled a backlog that was left

A start left a backlog in the spills, and a readout was masked in the next fill. When that readout then restarted, 5,541 events of the backlog became incomplete, and up to 15,292 if it was away for 8 s.

**Found by** the tester of the record.

**Cause.** The site's present mask ended the wait for a readout in any ended fill. That rule was made for tails, whose events are incomplete anyway. A backlog is whole beam, and no later mask reaches it.

**Fix.** The present mask does not count while the fill's backlog is unbuilt, until the readout has been silent for `write_off_after`. `node absent` ends the wait sooner.

**Test.** `TestAMaskOfTheNextFillLeavesABacklogWaitingForItsReadout`. The tester's script then lost nothing, in one run of each case.

**Cost.** If the readout is dead for good, the backlog stays in the spills for that long, counted afresh by each new dispatcher.
