# Full ports at every readout are laid on the farm (U5, open)

With three readouts' ports each cut to half of their need, the banner said "Data is being lost at the farm nodes", and the farm's load was about 190%. The farm was nearly idle.

**Found by** [the work on hidden waits](../hidden-waits.md) (K20).

**Cause.** A builder counts a wait against a readout only as far as that readout is later than the others. If all are equally late, the whole wait passes for the builder's own time.

**Test.** `TestOpenBugTheFarmIsNamedWhenEveryReadoutsLinkIsFull`, an expected failure.

**What failed.** In commit `96396261`, each readout asked its kernel 20 times a second whether packets were waiting to leave the machine (`SO_MEMINFO`). If the farm seemed short meanwhile, the monitor gave the farm's load to the readouts with busy ports. We tried two rules on real processes, and then undid the change.

| Rule | With all ports full | With a farm that was really short |
|---|---|---|
| Any port is busy in over 80% of its samples | The readouts were named in 6 looks of 6 | A readout with a busy but sufficient port was named in 4 looks of 7, as the tester of the trigger found |
| Over three quarters of the ports are busy in over 93% | The farm was still named in 2 looks of 6, just as dead time began | The farm was named |

The first rule also named the readouts when `tc` limited the farm nodes' addresses, because within one kernel those packets do wait on the sender's machine. What is left to try is the second rule with the first one's share, and with samples from several seconds.
