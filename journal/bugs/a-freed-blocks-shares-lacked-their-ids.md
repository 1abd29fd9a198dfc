# A freed block's shares were listed without their IDs

A block with two settings was freed while one rack was down, and the other two racks then lost their disks. `blocks` listed its shares with no `ids` and no warning, although the destination has them. Nothing is lost, and `--from` gives them.

**Found by** the tester who checked the last record against the promises.

**Cause.** `listShares` reads a block only if some store has its archive, and never tries the destination.

**Fix.** It reads the block wherever it is. If the destination cannot be read, which may be normal on a physicist's machine, `blocks` and `lumi` go on with the ledger's counts, and the summary says why it lacks the IDs.

**Test.** `TestAFreedBlocksSharesGetTheirIDsFromTheDestination`.
