# Full ports at every readout were laid on the farm (U5)

With three readouts' ports each cut to half of their need, the banner said "Data is being lost at the farm nodes", and the farm's load was about 190%. The farm was nearly idle.

**Found by** [the work on hidden waits](../hidden-waits.md) (K20).

**Cause.** A builder counts a wait against a readout only as far as that readout is later than the others. If all are equally late, the whole wait passes for the builder's own time.

**Fix.** About 20 times a second, a readout asks its kernel whether packets of its last piece are still waiting to leave the machine (`SO_MEMINFO`). If the farm seems short while some readouts find that in over 80% of their samples, the monitor gives the farm's load to those readouts. The dispatcher's own choices are unchanged.

**Tests.** `TestReadoutsWhosePortsAreAllFullAreNamedInPlaceOfTheFarm` failed without the fix, and has the opposite case. `TestAPortsLoadIsTheShareOfTimeInWhichPiecesWaitForIt` covers the samples. They replace an expected failure of the dispatcher, which still cannot tell the two apart by itself. On real processes, the alarms named the farm before the fix and the three readouts after it, in one run each.

**Cost.** A readout that serves other machines makes 20 more system calls a second. If a whole site shares one kernel, and `tc` limits the farm nodes' addresses, the packets do wait on the readouts' machine, and the readouts are now named. We saw that. A queue in a real switch cannot have this effect, but we had no second machine on which to show it.
