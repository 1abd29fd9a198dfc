# A readout's unsaved orders brought a lifted mask back

A readout could write its journal but not its orders, and restarted as the dispatcher changed. A mask that had been lifted on time came back for 7 events (F6).

**Found by** seed 13437 of the simulation.

**Cause.** The new process took its saved releases to have been built under its saved orders. It therefore reported the unmask as late, and the new dispatcher postponed it.

**Fix.** The journal says how many changes were known when dispatchers were told of the marks, and up to which ID. A release beyond that ID proves nothing, since it may have come on a grant while no call did.

**Rejected.** The orders' version alone would only say "unknown", and the readout would then forget a change that really was late.

**Tests.** `TestUnsavedOrdersDoNotBringALiftedMaskBack` was an expected failure. `TestTheJournalSaysWhatDispatchersWereToldFromSiteVersion3On` checks the format and its gate.

**Cost.** An entry of the journal has 16 bytes more, in the same disk block. A site at version 2 keeps the bug.
