# A new founding of control erased the old one's disks

Control that had started on empty folders overwrote its real disks as they were put back, and one disk from before a recovery left it with no leader.

**Found by** the tester of the operator's tools.

**Cause.** A cluster's identity came from its addresses, so every founding had the same, and logs that had nothing in common were compared.

**Fix.** The first member draws the identity at random. Without a leader, only the logs of the founding that most members have take part. A member with a disk of another founding waits until the stores have confirmed the quorum's ledger.
It then moves its folder aside and copies. So real disks that come back one at a time become the majority, and an old one joins by itself. A folder whose log is unreadable, or has more commits than the copy, is also kept.

**Tests.** `TestDisksOfAnEarlierFoundingCanBePutBackOneAtATime`, `TestADiskOfAnEarlierFoundingIsSetAsideForAConfirmedLedger`, `TestDecide`.

**Cost.** A folder `etcd.aside-DATE` stays until an operator removes it. Two foundings that were both made by earlier releases are [told apart by their eras](two-histories-of-one-quorum.md).
