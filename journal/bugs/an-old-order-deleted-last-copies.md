# An old order to delete destroyed the last copies

A read-only disk was told to delete its surplus copies, and could not. The other copies were destroyed later. When the disk became writable, its store deleted the last ones, and about 30 saved events were lost.

**Found by** the tester of the disks.

**Cause.** An order was proven once, and then stood for ever, in the ledger and in the store.

**Fix.** The ledger withdraws all open orders whenever a copy stops counting: a store restarts, falls silent, fails, moves or is written off, or a copy turns out damaged or missing. A store keeps a file whose order is not repeated, and offers it again. It also carries out no order that is older than the time after which it would count as silent. No message changed. A store of `b2c413b` still carries out the orders that it has heard.

**Tests.** `TestAnOldOrderToDeleteIsWithdrawnOnceItsFileIsTheLastCopy`, `TestAFileIsOfferedAgainOnceItsOrderToDeleteIsNotRepeated` and `TestAnOrderToDeleteLapsesUnlessItIsRepeated`.

Two tests of deferred verdicts had recorded this bug as the right outcome. Their second block ended damaged only because a stale order deleted its segment's third copy, so they now demand that it is complete. Two tests of the store gave an order once, and now repeat it, as the ledger does.

**Cost.** After a store's fault, the files that were about to go are described and proven again. Stores delete nothing while control is down.

**What cannot be fixed.** A surplus copy can still go in the moment between the loss of all the copies that were to stay and the ledger's hearing of it. Any confirmation by those stores is older than the deletion, so asking them again would only move that moment. It takes the loss of as many racks as the file has copies.
