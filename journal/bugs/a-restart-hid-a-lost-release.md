# A restart made a destroyed release look sound

After the stores restarted, `release_lost` ended, and `release put` had nothing to do.

**Found by** the review of the code, and shown by the tester of its leads.

**Cause.** The ledger forgets a release's lost segment, and took the damaged files on record again by their names alone.

**Fix.** It takes such a segment on record only from a store that has written it or read all of it, and asks any other store to read it first. So the damage need not be noted on the disk.

**Test.** `TestALostReleaseStaysLostWhenItsStoresRestart`.

**Cost.** Each such file is read once after a restart.
