# A returned fill's last block was cut short, and counted as good

A fill was lost under beam, and taken back when its disks returned. Its last block had 66 of its 300 IDs, and was `complete`. `audit` failed.

**Found by** the second tester of the stores.

**Cause.** No readout reports the end of such a fill, so the ledger ended each further block at its highest claimed ID.

**Fix.** A block that no readout has reported stays in its run only if the next block has the ID that follows it, which proves its end. The run ends before the first block without that proof. A late run takes the rest, as it does for all blocks whose bounds are not the boards' marks, and has no good blocks. IDs past the reported blocks that never had a result now count as dead time, and not as destroyed verdicts.

**The same mistake elsewhere.** A recovery can go on from the middle of a fill that the readouts have since left. They then report only that it is over, and its last block was cut short in the same way. The rule covers that too (`TestLostArchivesPastTheEndOfAFinishedRunGetALateRun`).

The tester of this fix found that an unreported first block could still lack its first IDs. It now stays in its run only if it begins at ID 0 (`TestALostFillsFirstBlockIsLateIfItsStartIsUnknown`).

**What was rejected.** Calling the block `damaged` needs the IDs that it lacks, and nobody knows where it ended.

**Test.** `TestAFillThatWasLostUnderBeamIsTakenBackWithWhatWasNotYetClaimed`. It used to demand that the last block is in the run, which was the bug. It now also checks that proved blocks stay, and that no late run is opened without need.

**Cost.** The last block goes to the late run even if it happens to be whole. So do all blocks after a gap at a boundary.
