# A hung disk under control's leader stopped all of control

About one time in three that the leader's disk hung, the other two members never elected a leader. Nothing could be read or stopped until the disk answered.

**Found by** the tester of the record: `leaders_disk_hangs.py`.

**Cause.** etcd's periodic write of its database hung while it held the lock for reads. The leader's next commit was an empty one, which is a read. So nothing more reached the log, and raft went on sending heartbeats.

**Fix.** A leader that has not read its own database for 5 s hands over to a member that says it can read its own (`giveWayIfStuck` in `quorum/handover.go`).

**Test.** `TestALeaderWhoseDatabaseHangsGivesWay`. The script held in 2 of 2 runs; 2 of their 12 hangs took the new way, and 5 s.

**Cost.** A member's report has one more field. A leader whose reads stand still for 5 s for any other reason is replaced too, unless the others are as slow.

**A bug of the fix.** A leader that had not read since its start got only 2 s, which is less than one attempt may take. It now has the same 5 s (`TestANewLeaderHasAsLongAsAnyToReadItsDatabase`).
This was found by reading, after a first leader in `TestAFollowerFindsItsDamageUnasked` lost its term about 2 s after its election, in a CI run beside other load. The times fit, but that test keeps no log, and 230 repeats did not fail. So an election after a stall of the shared disk is not ruled out.
