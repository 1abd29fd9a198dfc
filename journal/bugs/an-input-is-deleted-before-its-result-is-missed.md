# A returning input was deleted before its result was missed

Stores in two racks ran on other disks for a while, and stage two put a result there. The first disks came back, one before the other, with the parked segment that the result had replaced.
That was deleted as a loser, and the result then proved to be gone.

**Found by** the tester of the stores, by reading. A unit test of the ledger shows it. Stores [no longer start on a bare mount point](a-store-writes-under-its-mount-point.md), which was the ordinary way there.

**Cause.** A loser was kept only if its winner was already written off.

**Fix.** It is also kept while a result or archive of its block is not known to be on two racks.

**Test.** `TestAnInputThatReturnsIsNotDeletedWhileItsResultIsInQuestion`.

**Cost.** While a rack is away, losers keep their room in the buffer until their blocks' results are repaired.

**Not covered.** The kept segment is not judged again, so its events count as destroyed, as after any loss of two racks. Its file stays.
