# An empty machine at a moved store's old address shut the real disk out

One edit of the site file gave a store a new entry, and its old address to an empty machine. If that one called first, it became the store, and the disk with the data was refused.

**Found by** the fixer of [an address that is handed on](an-address-is-handed-on.md). `stores3/empty_machine_at_a_moved_stores_address.py` shows it.

**Cause.** An empty disk at a store's address was always its replacement, and a number cannot be taken back once copies are recorded under it.

**Fix.** It is refused while the site file has a new entry from which no store has called, since that one may bring the number. If it does, the empty disk gets the new entry's number.

**Tests.** `moved_test.go`. `TestTheOperatorIsToldWhichOfTwoDisksStartedEmpty` now empties the disk before the edit, which is the only way left to reach its message.

**Cost.** A disk that is replaced while a newly listed store has not been started waits for that store, or for its `node absent`. The alarm says so.

**Not chosen.** Giving the empty disk a new number at once: a replaced disk that is mounted at its store's folder cannot take another.
