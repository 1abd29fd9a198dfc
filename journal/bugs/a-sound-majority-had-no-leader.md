# A sound majority had no leader

**Found by** the tester of control, in three ways. Each lasted for as long as its script waited.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One member's disk hung, and another member restarted | An etcd that hangs in a write never forgets its leader. Its report made the others try to copy from it, and forbade a refounding | A member with a leader counts only while it proves that it is in the quorum | `TestAMemberThatOnlyRemembersALeaderCountsAsSilent` |
| One member's disk was full, and another restarted empty | The full one reported `waiting`, and was given the one place that the majority needed | A member that cannot act reports that it is silent | `TestNobodyWaitsForAMemberWithAFullDisk` |
| Two members were restarted between a refounding and its first election, and the old leader returned | They had the new founding's term and the old log. The old leader's log was the newest, but its term was too low for them to follow | A founder's terms begin above the latest that any member reports | `TestAMajorityAlwaysHasAWayOnAndOnlyFromTheNewestLog`, which now has such members |

The first fault had a sibling, which was found by reading. A member whose disk hangs while it has no leader reported that it votes. Each member now syncs a small file once a second, and counts as silent after 5 s without a write (`TestNobodyWaitsForAMemberWhoseDiskHangsWhileItHasNoLeader`).

**A rule that would not do.** The report proposed to plant an entry of the new term with each founding. A follower whose founder then failed would have had a log that outranks the old founding's later commits, and a refounding from that log would have dropped them.

**Cost.** One small synced write a second on each member. If control restarts while one member's disk is full, the others now refound without it. That takes 10 to 15 s and needs the stores, where comparing logs took a second.
