# Earlier runs were checked only for their blocks' files

**Found by** the tester of the operator's tools, in two scenes.

- A destination went back to a copy from before a flag. `lumi --good --from` then listed two bad blocks as good for ever, with no alarm.
- The release and the payload of a freed run were deleted, or its manifest was cut short. Three more runs were freed there, and `transfer status` spoke of a fresh full check, while the run could not be replayed from its only copy.

**Cause.** The roll call compared a folder's listing only with the manifest's blocks. At the first destination it read a manifest again only if the names in the folder had changed, and nowhere did it compare the flags.

**Fix.** A listing must now have the manifest's releases and payloads too. Each batch also reads one earlier run's manifest and one of its releases at each destination, within an allowance of bytes. A manifest is lost if it has fewer changes of flags than the ledger, although the ledger said beforehand that every destination had them. Each of these stops freeing as any loss does, and the mover writes the file again.

**Tests.** `TestAManifestThatHasGoneBackToEarlierFlagsIsALoss` and `TestTheChecksOfEarlierRunsFindALostReleaseOrManifest`.

**Cost.** A batch makes up to three more requests at each destination. As with a block's file, such a loss is found only while the site frees blocks, and a changed file only when its run's turn comes.
