# A written-off store's loser was kept for a verdict on other IDs

Stores in two racks were written off and came back with nothing lost. `history` said `segment kept`, which is the sign of a better result that came too late, and [`node retire` failed](a-kept-segment-holds-up-a-retirement.md).

**Found by** the tester of the record: `returned_store_never_retires.py`.

**Cause.** A loser from a store that verdicts had not waited for was kept if `incomplete` had won anywhere in its block.

**Fix.** In a [shaken](old-disks-in-two-racks.md) block the ledger knows the IDs of such verdicts, so there a loser is kept only if it beats one of them.

**Test.** `TestAWrittenOffStoresLoserIsKeptOnlyIfItBeatsAVerdict`.

**Cost.** A fill's record has one more field.

**What remains.** Other blocks are still judged whole, since a store can be written off for a whole fill, and the list of IDs would have no bound. A segment that is kept needlessly there only takes room.
