# A member could vote twice in one term

A control member with an empty or old disk had forgotten its vote, which a candidate could still hold.

**Found by** reading, and admitted in [the rejoin rule](../control-rejoin.md). It was never seen on running processes.

**Cause.** The hole was not where that entry put it. A member that copies a live quorum first has it commit a barrier, which the candidate cannot have, so every member of that quorum refuses the candidate, however long it was frozen.
The hole was on the other path, with three members too: with no leader, a member started from its own disk in that disk's term, and could give a second vote in the candidate's.

**Fix.** On that path all members answer, and each now reports its term. A member records its vote as spent up to the latest before it starts.

**Test.** `TestAMemberCastsNoVoteInATermThatACandidateHasReached` checks the log with which the member starts. The two leaders themselves were not staged.

**Cost.** One more sync at a start with no leader.
