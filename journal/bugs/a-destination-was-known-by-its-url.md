# An empty disk, a bare mount point or a second path counted as a copy

An empty disk that was added at an earlier path counted as having the old runs. A mover without the mount freed 12 blocks into the mount point. A link to the first destination counted as the second.

**Found by** the tester of the movers, and the tester who followed up the review's suspects.

**Cause.** The ledger kept its records by URL for ever, and nothing tied a URL to its storage.

**Fix.** A mover leaves a mark in each destination, control records it, and each attempt and each batch looks for it. `transfer trust` accepts new storage, which then gets every run. The records of a URL that has left the policy are forgotten.

**Test.** `TestADestinationIsKnownByItsMarkAndNotByItsPath` and `TestCopiesCountOnlyForTheStorageAndTheColumnsThatTheyWereMadeFor`.

**Cost.** Each destination gets one listing for each attempt and batch, and one every 10 s. Replaced storage gets no copies until an operator trusts it. Before an upgrade is finished, the marks are only in the memory of the leader and the working mover.

One identity for each folder was the first idea. A destination that began as a copy of another would then have passed for the same folder, so each URL leaves a mark of its own.
