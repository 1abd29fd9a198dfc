# Nodes lost a leader that had just moved

If a control member was moved under beam, and came to lead before the others had been restarted, no node found the leader. `run stop` hung, and stage two stood still.

**Found by** the tester of the operator's tools, in 3 runs of 3.

**Cause.** A follower gave the leader's address from its own site file, which still had the old one. Callers also learnt of a member's move only while that member led.

**Fix.** Every reply lists all members, each at the address that holds its seat, and callers take note of them all.

**Tests.** `TestCallerFindsAMemberThatMovedBeforeTheLeaderDied` failed without the fix. It also caught our first attempt, which read the addresses only in refusals. `TestAMemberIsSaidToBeWhereItsSeatIsHeld` covers the new list. The tester's script passed 3 times of 3, once with two members moved.

**Cost.** Each reply has one more header for each member. Nodes of `b2c413b` ignore those, but get the leader's right address.
