# A recovery went back behind a known run

`recover` forgot a run that the stale ledger or the readouts knew of, its number was used again, and its archives were deleted as left over.

**Found by** the tester of the operator's tools: once after undoing an upgrade, and once with `--lose-data` beside a store that had missed the run.

**Cause.** The mirror was compared only with the stores' marks. And an archive with no record was deleted once any run of its number had archived the same IDs.

**Fix.** Readouts report the newest fill that they know. A plain `recover` refuses to go behind that, or behind a run that the stale ledger has told, and no run starts meanwhile.
`--lose-data` goes on from whichever ledger has more runs, and uses up the readouts' numbers, also on a ledger that the stores take for current. A lost run gets the start time that the readouts know, without which they refused all later orders.
Such a recovery also skips 4,096 terms. A result or archive with no record that was named before it is then never deleted for a run whose number came after it.

**Tests.** `TestNoRunThatAReadoutKnowsIsForgottenOrNumberedAgain`, `TestARecoveryKeepsTheRunsThatOnlyTheStaleLedgerHas`, `TestTheArchiveOfALostRunIsNotReplacedByAnotherRunOfItsNumber`.

**Cost.** A first version kept every unrecorded file of any earlier leader, and the simulation's seed 749 found the garbage.
If no readout and no answering store knows of a run, its number can still be used again. [Its segments are then kept apart](a-lost-run-comes-back.md).
