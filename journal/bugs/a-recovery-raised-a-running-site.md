# A recovery raised a running site of an outgrown version

**Found by** the tester of recovery, in the change that lets a stopped site of any release open.

**How it showed.** A site of `e605018` was under beam. Its control machine was replaced, and got the newest program by mistake. `recover` raised the ledger to site version 3, so every other node was refused, and the earlier program could no longer lead.

**Cause.** A leader listens for nodes of earlier programs before it opens an outgrown ledger. A recovery opens the mirror, which raises it, and the next leader then saw nothing to raise.

**Fix.** The leader makes the same check before it stores a recovered ledger, by the version that the mirror had.

**Test.** `TestARecoverySaysFromWhichVersionItWouldRaiseTheSite` covers the ledger's part. The leader's part was shown only by the tester's script, on real processes.

**Cost.** The recovery of an outgrown site takes 3 s longer.
