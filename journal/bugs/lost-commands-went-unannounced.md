# Lost commands went unannounced

**Found by** the tester of the operator's tools.

**How it showed.** Two racks and control lost their disks, and control was put back from a backup. A confirmed menu switch and a mask were gone. `recover` said "Nothing to do", and no alarm was raised.

**Cause.** The new leader had already found that commits might be lost, and said so in the history. But `recover` warned only if it had done the recovery itself, and the alarm was raised only while some block was held.

**Fix.** That commits may be lost is one state, which the history gives. It begins with the ledger's entry, and ends when an operator gives `stage2 resume --recovered`. `recover` and the alarm `recovery_hold` both show it, whether or not a block is held.

**Tests.** `TestCommitsThatMayBeLostAreAnnouncedUntilAnOperatorHasChecked`, `TestCommitsThatMayBeLostAreAnnouncedAlthoughNothingIsHeld` and `TestRecoverWarnsOfLostCommitsThatANewLeaderHasFound`.

**Cost.** Such a recovery needs that command even if there is no backlog. A site that had one under an earlier release, and never gave the command, gets the alarm after its upgrade.
