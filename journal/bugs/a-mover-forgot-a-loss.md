# A mover mended a loss, and never reported it

A mover copied a lost file again and stalled, and the loss went with its turn. Another reported nothing, since it had died before control heard that the file was listed. In both cases no alarm came, and freeing went on.

**Found by** the tester who followed up the review's suspects.

**Cause.** A loss belonged to a turn, was mended before it was reported, and was reported only for a block that control had on record.

**Fix.** A mover reports every loss that is not on record yet, including a damaged manifest. It leaves the file and its entry alone until control has answered. Losses outlive the turn, and control takes them from any turn.

**Tests.** `TestALossOutlivesItsTurnAndIsNotMendedBeforeItIsOnRecord` and `TestALostOnlyCopyCountsFromAnyTurnAndOnlyAReadBackEndsIt`.

**Cost.** Mending begins up to a second later.
