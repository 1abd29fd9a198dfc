# A new leader let a silent store go with the only copy of some verdicts

`node retire` said that a silent store could be switched off, although it had a losing segment whose winner was destroyed.

**Found by** the fixer of [the leads on the stores](leads-on-the-stores.md), by reading. It was reproduced in unit tests only.

**Cause.** Kept segments have no record, so a leader knew of them only from the store. And a loser that the store never offered, or never deleted, was known to no leader.

**Fix.** A store's record says whether it keeps any. That is cleared only after the store has offered all that it holds. While any segment is destroyed, no silent store counts as empty.
The first holder of a segment that may belong to lost commits was not noted as keeping it, and now is.

**Tests.** `keepers_test.go`.

**Cost.** Such a store must come back or be written off with `node absent`, as `node retire` then says. A store's record has one more field.
