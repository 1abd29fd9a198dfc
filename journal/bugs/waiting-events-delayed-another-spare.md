# Events that waited for a dead machine delayed every other readout's spare

One readout's machine lost power, and its spare took over. When a second readout died 15 s later, its own spare took 11.2 s to get the place, which cost 4,164 events. Before the fix that caused this, it took 1.3 s and cost 204.

**Found by** the tester of [the fix for a holder that is cut off](a-cut-off-holders-spill-was-not-fetched.md), on real processes.

**Cause.** A backlog is measured from the oldest unreleased event. The few events of the first takeover now waited for the dead machine, so every other readout seemed to have a long backlog, and control waited for it to restart.

**Fix.** While another readout says that events wait for its former holder, a holder's backlog of an open fill delays no move. It is recorded and fetched as before. The second takeover then took 1.2 s, and cost 176 events.

**What was weighed.** A readout could add up only its unreleased stretches. But those of one takeover can exceed half of `readout_buffer`, so a place still could not follow a feeder away from a running holder.

**Test.** `TestABacklogThatWaitsForAnotherReadoutsMachineHoldsUpNoMove`. A move from a running holder was not shown on real processes.

**Cost.** During such a wait, a holder that really has a long backlog and only restarts loses its place as promptly as one with none. With rings, that costs the beam of the takeover.
