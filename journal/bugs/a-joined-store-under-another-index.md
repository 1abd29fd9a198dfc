# A joined store started empty under another index

A store that joins with `--index` needs a new index once the site file has grown to its own, and control may have renumbered it. It then started on a new folder, beside its data.

**Found by** the third tester of the operator's tools, by reading.

**Cause.** Only listed stores looked up which folder had last run at their address.

**Fix.** A joined store does too, if that folder has segments and the one of its index has not been made.

**Test.** `TestAJoinedStoreKeepsItsDiskUnderAnotherIndex`.

**Cost.** To start a new store at the address of one that still has segments, make its folder first.

**The same tester's other lead.** `transfer` took a folder such as `store-archive` in `dir` for a node's, and so would not resume there. A node's folder now needs a number (`TestAFolderThatOnlyBeginsLikeANodesIsADestination`).
