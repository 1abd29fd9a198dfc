# A repeated transfer replaced a whole copy by what the stores had left

After the stores had lost part or all of a block, the destination's intact file was unlisted or listed as destroyed, with exit status 0.

**Found by** the tester of the stores' fixes: `salvage_replaces_a_whole_transfer.py`, and the same with `WHOLE=1`. The first form came in with the salvage of damaged segments.

**Cause.** Any other archive than the listed one was taken for a late result, which outdates the file.

**Fix.** If a block has destroyed IDs, and the listed file is complete or has more saved events, that file stays as long as it reads back.

**Test.** `TestAWholeFileIsNotReplacedByWhatTheStoresHaveSalvaged`.

**Cost.** None.
