# After a recovery, a mover replaced confirmed blocks with others

A recovery lost blocks that had been copied and freed, and stage two decided them again under another payload. The mover listed the new archives in place of the only copies of the confirmed ones, and overwrote the tables. The manifest then gave 249 of 267 confirmed events.

**Found by** the tester who checked the record of requests against the promises.

**Cause.** Between two complete blocks, a transfer compared only the counts of saved events.

**Fix.** A listed archive of a complete block is replaced only by one that has all its decisions and events. A table cannot be compared so, and its entry now has a digest of the decisions. Otherwise the file stays listed, the transfer fails for that block, and nothing frees it.

**Tests.** `TestACompleteArchiveIsNotReplacedByOneOfOtherDecisions` and `TestACompleteTableIsNotReplacedByOneOfOtherDecisions`. The opposite case is a new archive with the same decisions, which the second test and `TestAnEqualFileIsRemovedOnlyIfThisSitesManifestListedIt` still see replaced.

**Cost.** Each table's verdicts are read once more. Manifests of tables have the key `decisions` after `upgrade finish`. A table that was written before then is compared only by its count of saved events.
