# A dead, masked readout cost another the backlog of an ended fill

A site had two readouts, one of them dead and masked. After `backlog left`, the other rebooted beside a spare. 3,036 events that were in the old machine's spill were closed as dead time.

**Found by** the tester of [the fix for a site's only readout](an-only-readouts-backlog-was-lost-to-a-spare.md), on real processes.

**Cause.** The ledger listed the fill by itself only if every readout that was not recorded as absent had left the backlog on a former holder. It relied on the masked readout's marks, which that did not have.

**Fix.** A readout that is masked in the fill, and has not said that it holds the fill, does not count. The same case then lost no event.

**Test.** `TestTheBacklogOfAnEndedFillIsKeptBesideASpareIfTheOtherReadoutIsMasked`.

**Cost.** If the old machine is dead, the backlog waits for `write_off_after` or for `node move`, as on a site with one readout.

**Not tried.** A readout still counts if it was masked only after the fill, or died after it had said that it holds the fill.
