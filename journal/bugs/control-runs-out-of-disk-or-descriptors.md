# Control exited when it ran out of disk or descriptors

etcd ends the process when a write or its purge of old files fails, and nothing kept that from happening.

**Found by** the tester of the stores, who filled the leader's disk, and the tester of the API, with 1,100 idle connections.

**Fix.** A member allocates 32 MiB ahead of its database, as etcd does for its log. It leaves the quorum when less than 4 MiB would be left beside those, and returns at 16 MiB. The alarm `control_disk` comes first.
On every node, handshakes and users' connections get only a share of the descriptors that the site does not need, and the oldest gives way.

**Tests.** `TestAMemberWithAFullDiskStepsAsideUntilItHasRoom`, `TestStrangersAndUsersHoldOnlyTheirShareOfDescriptors`.

**Cost.** Control's folder takes 32 MiB more. The disk is looked at every 50 ms, so one that fills just before etcd writes a new file can still end the process, as can a file system that copies on write.

**A first version** wanted 232 MiB to start. A tester of the fix saw that this could lock control out of a disk that it shares with full stores, which only control can empty (`TestAMemberRestartsOnANearlyFullDisk`).

**Not done.** Catching etcd's fatal error would leave its goroutines holding the database, so the member could never start again.
Having the process replace itself would only repeat what `up` and systemd do: they restart it, and it then waits for room.
