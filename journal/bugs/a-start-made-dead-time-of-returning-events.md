# A start made dead time of events that had just returned

**Found by** the tester of the disks, on real processes.

**How it showed.** On a site with no spill, `run start` was given half a second after the feeders had returned. Up to 13,000 of 20,000 events became dead time.

**Cause.** The events were in an ended fill's tail, which yields the readouts' memory to the next fill.

**Fix.** The fill is still open, and the start waits while its feeders send. After the beam is over, a backlog on TCP also waits for room, and does not count as a lack of it. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestTheNextStartFirstBuildsWhatHasReturned`, `TestFeedersThatTrickleDoNotCostTheNextFill` and `TestAfterTheBeamABacklogWaitsForRoom`.
