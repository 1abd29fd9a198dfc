# `blocks/free` deleted events that had no whole copy

A call that named a folder which did not exist destroyed all 18 saved events. The `transfer --free` of a program from before site versions freed a run without its release.

**Found by** the tester who followed up the review's suspects, and the tester of the operator's tools.

**Cause.** Control checked only the form of the URL and of the checksum.

**Fix.** For a caller that states no site versions, the leader makes the checks of a mover: it reads back the manifest, the files, the releases and the payloads. Having a store confirm the checksum would not have shown that a copy exists.

**Test.** `TestAClaimOfACopyHoldsOnlyIfTheCopyReadsBack`.

**Cost.** A script can free only into a destination that the control nodes can read, and each of its calls takes as long as that reading.
