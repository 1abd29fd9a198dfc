# A drained farm node refused every start

**Found by** the tester of the releases. One of four farm nodes had a full disk, and could not set up the release in force. Every start was refused, even after that node had been drained.

**Cause.** A drained node counted among those of which enough must run a release.

**Fix.** It counts only if all farm nodes are drained.

**Test.** `TestADrainedFarmNodeHasNoSayInWhetherAReleaseCanRun`.

**Cost.** A node that is taken back may still be fetching the release, and gets no events until it has it.
