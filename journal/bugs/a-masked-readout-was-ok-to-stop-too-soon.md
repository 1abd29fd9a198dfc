# A masked readout was ok to stop too soon

**Found by** the tester of the operator's tools.

**How it showed.** The farm was down for 15 s, so the readouts spilled. The crew masked a readout and drained its machine, as the manual says, and was told "ok to stop". During the reboot, 4,768 whole events from before the mask were decided without its boards.

**Cause.** The guard asked only whether all the readout's boards were masked. A mask also covers earlier events that the readout cannot supply, so stopping it turned those into masked events.

**Fix.** A masked readout that still runs is needed until every event before its mask is on the stores. A drain waits a little for that, and is otherwise refused with the reason.

**Test.** `TestAMaskedReadoutIsNeededUntilTheEventsBeforeItsMaskAreStored`. It cannot be built against the old code, so it was the tester's script that showed the failure.

**Cost.** A drain that follows a mask at once takes a second or two longer.
