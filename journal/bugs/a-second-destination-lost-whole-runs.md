# A second destination lost whole runs, and the site never noticed

With two destinations, the second lost every file of two runs. Three more runs were freed with no alarm, and `COPIED` went on counting the lost runs.

**Found by** the tester of the clients and connectors.

**Cause.** Other runs were checked only through the ledger's record of where their blocks were freed, which names one destination. That patrol also began afresh, in random order, for each run that was freed, so nothing bounded the time to find one lost file.

**Fix.** Before each batch a mover lists, at every destination, the folder of the run that it frees, the top folder, and the folders of the next other runs, up to 64 pages of 1,000 names. It compares a listing with the folder's manifest, and keeps a digest so that an unchanged folder needs no manifest again. The rotation lasts for the whole turn. The other destinations' files are also measured and read back, run by run. All losses of one batch are reported together, so one `transfer trust` is enough after a purge.

**Tests.** `TestNothingIsFreedOnceASecondDestinationHasLostFilesOfAnotherRun`, `TestAllLostRunsAreFoundAtOnce` and `TestASingleLostFileIsFoundWithinOneRoundOfTheFolders`. They include the opposite case, runs that no destination has been given.

**Cost.** A batch makes about 66 more requests at each destination. A turn reads each run's manifest once, and again in each round of a second destination. Whoever deletes old tables must now raise `from_run` first, as the manual always asked.

## Two faults of the fix

The tester of the fix found both. Their tests failed first, but the tester's scripts had not been run again when this was written.

- A second bucket with a rule that deletes old tables stopped all freeing, and was filled again each time. Such a bucket is now left out of these checks (`TestASecondBucketThatIsSetToDeleteItsFilesNeedNotKeepEarlierRuns`). That costs one more request for each block at each further bucket.
- A folder that had gone back to a snapshot agreed with its own manifest, and passed. The manifest must now have as many complete blocks as control has on record (`TestADestinationThatHasGoneBackToASnapshotHasLostTheLaterBlocks`).

## What bound is possible

Storage does not announce a loss. If a check asks about k of N files, then losing one of the other N − k changes none of its answers. So a check that costs k files for each batch needs N / k batches in the worst case, and only a cost that grows with the destination could find every loss at once. Even then a file could vanish just after its answer.

The rotation meets that bound for missing files, with k about 64,000. A changed byte shows only to a read, so there k is the bytes that a batch may read again. None of this delays the check of a block's own files, which are read back from every destination just before it is freed.
