# Neither a force nor the next start ended the wait for a dead readout

**Found by** the author of [the rule for a fill's end](../one-rule-for-a-fills-end.md), by reading. The tester of a fill's end showed the start's part on real processes.

**How it showed.** A readout died a few seconds before a stop, on a site with spills. `run stop --force` never returned. A site whose `auto_mask` allowed it to go on without the readout refused every start, because no farm node was ready.

**Cause.** Only a lack of room made the dispatcher give up on a silent readout, and spilled events waited even then. A start masks a dead readout, without which the builders are not ready, but did so only if no fill was open.

**Fix.** After a force, a readout that has been silent for 30 s is given up, for spilled events too, and its mask is asked for first. One that only restarts is still waited for. A start may now mask a dead readout as soon as the old fill's stop has returned. Without `auto_mask` a fill still needs every readout, as it always has.

**Cost.** A force now spoils spilled events that would have been whole if the readout had come back later.

**Tests.** `TestAForcedStopEndsTheWaitForADeadReadoutButNotForOneThatRestarts` and `TestAStartMasksADeadReadoutOnceTheStopHasReturned`.
