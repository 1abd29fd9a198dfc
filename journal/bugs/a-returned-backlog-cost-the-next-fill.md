# A backlog that returned cost the next fill

**Found by** the tester of a fill's end, on real processes.

**How it showed.** The feeders were away for 165 s before a stop, and came back after it had returned. Every start then answered that the last events were being built. The example run control gave up after two minutes, and the next fill never began. `52283076` started it at once.

**Cause.** [The new rule](../one-rule-for-a-fills-end.md) limited how long a start waits for feeders, but not how long it waits for the farm. A fill could end only when all of it was built.

**Fix.** The dispatcher reports when the readouts have saved the fill's end, and hold nothing of it in memory. Once a start has waited for 20 s, the ledger ends the fill on that report, with `Released` at the first ID that is not built. The readouts then keep the rest as they keep any ID past a fill's end, and it is built whenever no fill is open. Its blocks stay open, and in the stopped run. The ledger alone decides, and stores no new field, so this works at site version 3 too. The alarm `feeders_awaited` also no longer advises to start feeders that are not silent.

**Rejected on paper.** With two fills open, the new beam would queue behind the backlog, or the fills would end out of order, which the orders cannot express. An order that tells the dispatcher to report the end early is unsafe, since a leader of the previous release would take all IDs for released.

**A trap.** The ledger did not count a fill's short last block when it looked for IDs that readouts still owe. It would have closed that block as dead time.

**Cost.** The start took 22 s. The backlog waits in single spills for a whole fill, and takes their disks' room beside the new fill's spill. A start still waits for events in memory, and while an unmasked readout is outvoted, because that readout would drop its part of an ended fill.

**Tests.** `TestASpilledBacklogIsBuiltAfterTheNextFillIfItWouldCostThatFill`, `TestTheNextStartWaitsForABacklogThatIsOnlyInMemory` and `TestABacklogThatAStartHasLeftInTheSpillsIsNotClosedAsDeadTime`. On real processes all 5,505 events that were left were whole afterwards, and so were 1,827 when control and all readouts were killed during the next fill.
