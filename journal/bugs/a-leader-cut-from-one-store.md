# A leader that was cut from a rack's only store led for ever

With stores in racks 0, 1 and 0, no block closed and no command worked, though another member reached all three.

**Found by** the tester of clients' records: `leader_cut_from_one_store.py`.

**Cause.** The leader handed over only for half of the stores. Writing needs two racks, and a block may wait for any one store.

**Fix.** It hands over for any store, as for any readout (`internal/control/strays.go`). Counting racks would have missed a rack whose other stores are down.

**Test.** The case "one store" of `TestALeaderHandsOverOnlyToAFollowerThatNeededNodesReachInsteadOfIt`.

**Cost.** One handover for a cut that might have been borne. If each member lacks some store, they take turns, at most every 10 minutes each in the end.
