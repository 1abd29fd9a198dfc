# A kept segment held up `node retire` without end

**Found by** the tester of the ledger's fixes, by reading.

**Cause.** A segment that is kept only because it may be the last copy of some verdicts has no record, so repair did not move it. Its store could then never be reported as empty.

**Fix.** While a holder is being retired, other stores are told to make or verify copies (`keptmove.go`). The store is empty once two other racks have offered the segment. Nothing is deleted.
A segment that was kept because its own store had been written off is now put on record, or the next leader would have deleted the copies on other stores.

**Tests.** `keptmove_test.go`.

**Cost.** A segment that was on one store is on two afterwards. A silent store that keeps one must still be started, or written off.
