# Full ports at every readout were laid on the farm (U5)

With three readouts' ports each cut to half of their need, the banner said "Data is being lost at the farm nodes", and the farm's load was about 190%. The farm was nearly idle.

**Found by** [the work on hidden waits](../hidden-waits.md) (K20).

**Cause.** A builder counts a wait against a readout only as far as that readout is later than the others. If all are equally late, the whole wait passes for the builder's own time.

**Fix.** The monitor no longer looks for the true culprit, and asks only whether the farm can be one. It names the farm if half of its nodes have busy machines, wait for their workers for half of the time, or are kept from running. Otherwise it says that the cause is unknown. The same evidence decides whether a backlog of stage two is laid on the farm. A farm that is kept from running cannot blame the stores or readouts either, since its builders are what measure them.

The machine's load would not do alone: a node with one worker on an idle machine is truly short, and so is one that is stopped most of the time. The evidence holds for as long as the shortage does, because prescales then relieve the processors.

With three readouts' links limited to 30 Mbit/s by `tc`, `e605018` named the farm in 3 looks of 8, and the fix in none of 8. Both went on to name the slowest readout. The dispatcher's own estimate is unchanged.

**Test.** `TestTheFarmIsNamedOnlyIfItsProcessorsAreBusy`.

**What failed.** In commit `96396261`, each readout asked its kernel 20 times a second whether packets were waiting to leave the machine (`SO_MEMINFO`). If the farm seemed short meanwhile, the monitor gave the farm's load to the readouts with busy ports. We tried two rules on real processes, and then undid the change.

| Rule | With all ports full | With a farm that was really short |
|---|---|---|
| Any port is busy in over 80% of its samples | The readouts were named in 6 looks of 6 | A readout with a busy but sufficient port was named in 4 looks of 7, as the tester of the trigger found |
| Over three quarters of the ports are busy in over 93% | The farm was still named in 2 looks of 6, just as dead time began | The farm was named |

The first rule also named the readouts when `tc` limited the farm nodes' addresses, because within one kernel those packets do wait on the sender's machine.
