# A leader with a slow disk kept its office

**Found by** a tester, whose report survived only as a line in the known issues. Every commit waited for the leader's slow disk, and stage two starved.

**Cause.** A leader gave way only if it could not read its database for 5 s. A disk that is slow still answers, and raft's heartbeats go on.

**Fix.** Each member times a small synced write once a second, and reports the slowest of the last nine. A leader hands over if its own median is 50 ms or more, and four times another member's slowest. So members whose disks are alike never trade the office.

**Test.** `TestALeaderWithASlowDiskGivesWay`. It sets the measured times, and does not slow a real disk.

**Cost.** A change of leader, 5 to 10 s after the disk has become slow.

**A regression.** The tester of the stores drained one member beside a slow one, and the two traded the office without end. A slow member now tries its heirs in turn, and rests for 10 s after a handover, and twice as long after each further one. Only that tester's script on real processes shows this.
