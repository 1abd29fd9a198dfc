# One flipped bit on one control disk spread to the others

A restarting member replaced its own database with an unchecked copy, so all members exited, or a record vanished and its segment was deleted.

**Found by** the tester of the stores, who flipped a bit and then restarted control one node at a time.

**Cause.** etcd keeps no checksum of its database. Each record had one, but it was read only by a leader, and nothing showed that a record was missing.

**Fix.** Each commit also stores the number of records and the sum of their hashes. A database is verified at a member's start, before it leads, and before it replaces another. That includes the one that raft itself sends to a slow follower.
A member whose copy is refused verifies itself, leaves the quorum and copies a sound one. It is told only once the caller is back, since the quorum may need it until then.
A database of an earlier release has no sum until its first commit. Until then its records' checksums and its keys are checked.
A tester of the fix then flipped a bit in etcd's own entry for the cluster's version, which spread as before. Those few entries are now checked for their form.

**Tests.** `TestDamageToEtcdsOwnRecordsIsFound`, `TestADamagedDatabaseIsNotUsedOrCopied`, `TestADatabaseWithNoSumIsCheckedRecordByRecord`, `TestAMemberWhoseCopyIsRefusedMendsItself`, `TestRaftSendsOnlyASoundDatabase`.
The last two were flaky at first: one read from a server that was closing, and the other probably flipped a page that etcd was rewriting.

**Cost.** One more key in each commit, a pass over the database at each start and copy, and a hash of each record in the leader's memory. Damage on a follower is found [within about an hour](one-bit-in-the-applied-index.md).
The ledger still takes a claimed ID as proof that its winner is on record; the sum is what guards that. An earlier release's claims are [checked](a-vanished-record.md).
