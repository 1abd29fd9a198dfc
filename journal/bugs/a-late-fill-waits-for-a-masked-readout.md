# A late fill waited for a readout that had since been masked

IDs left over from an earlier fill waited for a dead readout, and no farm node was ready for the next run.

**Found by** the tester of clients' records.

**Cause.** A mask changes only open fills, and the dispatcher asked the late fill's schedule who was masked.

**Fix.** In a late fill, a readout that is stuck and masked now is given up on.

**Test.** `TestALateFillDoesNotWaitForAReadoutThatHasSinceDiedAndBeenMasked`.

**Cost.** None: those IDs lack the readouts that ended the fill, and so are never whole.
