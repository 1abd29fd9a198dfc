# Masked, outvoted and late readouts decided for the whole site

Two masked readouts invented 20 million IDs, one put off a stop by ten minutes or caused dead time, and one feeder's `end` stopped the run for another that was only late.

**Found by** the testers of other systems' failures, of feeders, of clients' records and of the clients. The last also saw one readout's wrong last mark become the run's end.

**Cause.** Each part of the dispatcher had its own list of readouts to leave out, and most had none. The vote took the first pair that agreed. A fill counted as abandoned once half of all feeders had ended, wherever the rest stood.

**Fix.** One rule, `Ballot.Counts`: a readout that is wholly masked, absent or outvoted has no say in the IDs, the ladder, the stop or the end. A masked one also goes last in the order of succession. The first ID, a leap and a disputed boundary need the majority, and in a tie the readout whose marks are ahead of the clock loses. A last mark beyond a later boundary is outvoted too. With no stop, a fill ends without a feeder only if that stands within 0.1 s of the others' end.

**Test.** `say_test.go` in `internal/dispatch/host`. `TestWhatOnlyAMaskedReadoutMarksIsNoEvent` replaces a test that demanded dead time for such IDs.

**Cost.** A fill's first slice waits for one call to all readouts. A feeder that dies more than 0.1 s before the others' `end` now leaves the run open, under `readout_awaited`, until `run stop` or a mask.

**What did not work.** I first had a masked readout drop all that it took past a fill's end. The simulation refused that: if it passed the end in step, those IDs were collisions, and they still get a late run.
