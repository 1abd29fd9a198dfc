# A user's own folder skips the transfer's guards

With a folder from `site user`, `transfer --free` freed into a store's own folder, or into memory. One lost disk then lost every saved event.

**Found by** the tester of the readers (N22).

**Cause.** Both guards took the `dir` of the user's site file for the nodes'. In such a folder it is the folder itself.

**Fix.** Each heartbeat says where its machine keeps the nodes' folders, and the status has it. The guards check all those places.
Memory is a fit destination only if every one of them is on this machine, and in memory too.

**Test.** `TestAUsersOwnFolderDoesNotStandForTheNodes`.

**Cost.** One more call when a transfer starts. Readers can see the nodes' paths.

**Not chosen.** A marker in each node's folder, looked for in the destination's parents, misses a disk that is only linked into a store's folder.
