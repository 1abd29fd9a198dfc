# One bit in etcd's applied index spread an old ledger

A member with that bit flipped stopped following the ledger, and showed no sign of it. After a rolling restart its old records were control's, and nothing worked until `recover`.

**Found by** the tester of the stores: `one_bit_in_the_applied_index.py`.

**Cause.** The member skipped log entries, so its revisions differed, and it failed every later fenced write. Its records still fitted their sum, and the index was checked only for its length.

**Fix.** At a start the index must lie within the log, and the database's sum must be that of the last write up to it (`applied.go`).
Damage on a follower also used to wait for its next start. Each member now verifies its database about once an hour.

**Tests.** `TestAWrongAppliedIndexIsFound` and `TestAFollowerFindsItsDamageUnasked`.

**Cost.** A follower that crashes with its database ahead of its log counts as damaged, and copies the others'. Each member copies and reads its database once an hour.

**Not covered.** An index that is wrong only by entries which write no record, and the flip of one in the log of an earlier release, which has no sums.
A record that vanished from such a release's database before the upgrade is still not noticed: `TestAParcelWhoseRecordHasVanishedIsNotDeleted` is expected to fail.
The ledger does not keep a parked segment's IDs, so it cannot check a claim against its winners. Draining before the upgrade, as the steps say, leaves no such record.
