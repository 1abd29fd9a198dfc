# A disk that kept spoiling files could stop every store's deletions

**Found by** a suspicion of the tester of the stores' fixes, which a test of the ledger then confirmed. It was never released.

**Cause.** The fix for [old orders to delete](an-old-order-deleted-last-copies.md) withdrew all orders at each report of damage. With a report in every tick, no order lived long enough to be carried out.

**Fix.** Damage that repair can mend spares the orders of the last 2 s, except those for the same segment. Damage to a last copy still withdraws them all.

**Tests.** `TestADiskThatKeepsSpoilingFilesDoesNotStopTheOthersDeletions` and `TestDamageWithdrawsTheOrdersThatHaveBeenWaiting`.

**Cost.** A file can go up to 2 s after its proof, although one copy of its replacement is being mended by then.
