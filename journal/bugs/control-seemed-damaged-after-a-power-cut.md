# All control nodes seemed damaged after a power cut

**Found by** the tester of readers and recoveries, once, in the checker's drill `late-results`. After the power cut every control node called its folder damaged, and none led.

**Cause.** The fault can be the checker's own. It cuts the power by shutting a node's file system down, unmounting it and mounting it again. If another program has made a mount namespace meanwhile, its copy of the mount keeps the file system alive, and the new mount gets the one that is shut down.
Every `open` then fails with an I/O error, and a member that cannot read its log rightly says that it is damaged. With one `unshare --mount sleep 60` beside the drill, all three members did so at the first try.
The tester's logs are gone, so this is the likely cause and not a proven one. That tester suspected the same of another try.

**Fix.** The checker syncs each disk after it has mounted it again, and ends with an error that names the cause. CI already gives each job its own mounts. The test is `TestAPowerCutFailsIfTheDiskStaysShutDown`.

**Wrong guess.** A crash can leave a member's database ahead of its log, and that too counts as damage. But it cannot befall a majority. Take the latest entry that any member has applied. It was committed, so a majority had synced it to their logs, and none of those has applied more.
This holds for the leader too, since raft counts a leader's own copy only once it is saved. `TestADatabaseThatIsAheadOfItsLogAndALostDiskLoseNothing` now shows that the quorum goes on from such a disk, even beside an empty one.
