# A test destroyed both mirrors

**Found by** CI under the race detector. `TestARecoveryThatFollowsAnInterruptedOneSaysWhatItDid` failed once, because `recover --lose-data` said "no store has a mirror of the ledger that can be read".

**Cause.** The test has two racks of two disks. It destroyed control's disk, `store-1` and `store-3`. Each rack has one mirror, on whichever store calls the leader first, and the disks of one process call at the same moment. On five fresh sites the mirrors were on stores 1 and 3, 0 and 3, 0 and 3, 0 and 2, and 1 and 2. On the first of those, destroying those two disks gave the very message from CI. The message was true, and the fault is beyond the promise: any two stores may go only on a site with three racks.

**Fix.** The test was wrong. In each rack it now destroys the disk that leaves a mirror. It still makes `recover` wait for two racks, and its checks are unchanged.

**Tried and dropped.** A third mirror on sites of two racks also cured it, and passed the simulation. But it adds a promise for the ledger alone, since the same two disks would take saved events with them. It also removes the layout in which `recover` had [ignored a returned disk](recover-ignored-a-returned-disk.md), so that the script of that bug could not run.

**Cost.** None to the product, since only the test changed.
