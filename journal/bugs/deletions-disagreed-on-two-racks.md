# Deletions did not agree on what "on two racks" means

A result was deleted while no copy of one of its blocks' archives could be read. A commit counted a disk that control knew to be faulty, and deleted its input.

**Found by** the review of the code, and shown on real processes by the tester of its leads.

**Cause.** Each kind of deletion had its own test of the copies. `dropIfSpent` had no case for an archive that is not safe yet, and a commit believed the farm node's list of stores.

**Fix.** `seg.safeOn` decides for inputs, losers, results, archives and left-over manifests. It counts a copy only if nothing is known against it or its disk, and its store has named it to this leader since its last trouble. Trimming and freeing demand more than that, as before. A claim no longer counts a faulty disk. A commit is refused if a disk of its output has been faulty since the lease began.

**What failed.** Refusing every commit on a silent store would make stage two repeat its work for as long as farm nodes reach a store that control cannot. Such a commit is taken, and its input is kept. Waiting for the inventory of every holder of a volume left garbage for ever in 3 of 300 simulated schedules, because a volume can be filed with a third copy on a dead store.

**Tests.** `TestAResultStaysWhileTheArchiveOfOneOfItsBlocksIsAway`, `TestACommitIsRefusedIfADiskOfItsOutputHasFailed` and `TestAnInputStaysUntilItsResultIsOnTwoRacksThatAreHeard`.

**Cost.** Files stay until repair has copied their replacements.

## A second look at every definition

Each caller of `onTwoRacks`, `safeOn` and `discard` was read again.

| Who | What it counted | Verdict |
|---|---|---|
| Inputs, losers, results, archives, left-over manifests | `safeOn` | One definition |
| A new manifest, a new page, a freed block's archive | Three separate tests of whether an offer is still fresh | They disagreed |
| Surplus copies | Copies that count for `safeOn` and have also been read in full | Stricter in every case |
| Filed archives | The volume's counts, with every live holder's inventory | The same rule, applied to a summary |
| Claims, repair, receipts | Their own | They delete nothing |

**The disagreement.** A manifest's copy still counted after its disk had failed and come back without it, within the seconds that filing takes. A page's did not. So blocks could be filed with their only records on one store, and the ledger believed in two. A freed block's archive did not look at reports of damage.

**Fix.** All three use `draftSafe`, which ends in `safeOn`. `discard` takes a proof as an argument, and treats anything less than `proven` as a broken invariant.

**Test.** `TestAManifestDoesNotCountOnADiskThatHasFailedSinceItWasOffered` failed without the fix.
