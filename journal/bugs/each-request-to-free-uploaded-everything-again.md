# Each repeat of a request to free uploaded its files again

**Found by** the tester of the buckets and disks. A script that repeated `blocks/free`, as the manual says, left 4 versions of each archive in a bucket with Object Lock. Called every 5 s, it never returned 0, and 40 calls left 41 versions. A mover uploaded a batch again every two minutes while two stores were down.

**Cause.** A file is written again unless [the rules have been watched since its last write](../evidence-that-a-file-will-last.md). Control began a new watch for each call, and a mover's watch ended while it waited for the stores.

The slow script had an older cause too. The first call unfiled the blocks, and the ledger filed them again after 2 s, so every call was a first call.

**Fix.** The watch lasts as long as the work. Control keeps one for each destination until ten minutes after the last call, and a mover keeps one for its whole turn. The ledger does not file a block for 30 s after a request to free it.

**Tests.** `TestARepeatedClaimWritesNoFileAgainUnlessARuleHasBeenSeen`, `TestAMoverWatchesTheRulesOfItsBucketWhileItHasNothingToDo` and `TestFiledBlocksAreFreedThoughTheRequestsAreFarApart` failed without the fix.

**Cost.** An idle mover asks for the bucket's rules once a second, except at Amazon, MinIO and Ceph. In return, a policy such as `free: 72h` no longer uploads most files twice.
