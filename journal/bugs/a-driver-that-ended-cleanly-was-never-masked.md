# A driver that ended cleanly was never masked

One readout's driver sent `end` in the middle of a fill. Every later event was `incomplete`, and `auto_mask` did nothing.

**Found by** the tester of the live path.

**Cause.** A readout that has ended holds nothing up, and the dispatcher reported only those that do.

**Fix.** The dispatcher also reports a readout that has ended while the others go on with no stop.

**Test.** `TestAReadoutWhoseFeederHasEndedInTheMiddleOfAFillIsMasked`.

**Cost.** Feeders that end a fill seconds apart, with no `run stop`, now get the early ones masked.

## Nor was it taken back

Without `auto_mask`, every later event of the fill was still `incomplete`, although the driver had restarted at once.

**Cause.** `end` closed the fill on that readout for good.

**Fix.** Once IDs past its end have been released, and there is no stop, the readout welcomes new feeders as if the fill were open. It opens the fill when one of them brings a packet or a mark past the end. The releases are evidence that it already gets, so no message has changed. The Go library now takes a run that had ended at its first welcome and is open at a later one.

**Tests.** `TestAFeederIsTakenBackAfterItHasSentEndWithNoStop`, `TestAReadoutThatHadEndedIsTakenBackWithItsNewFeeder` and `TestANewDriverTakesARunThatHadEndedAtItsFirstWelcome`. `TestAFillGoesOnIfAReadoutResumesJustAsTheOthersEnd` forces a race that the fix brought: the dispatcher had ended its vote, and built nothing more.

**Cost.** The events while the driver is away are not waited for. The script loses about 190, or 0.4 s of beam. A driver that means to end the fill, exits, and feeds again when it is restarted now keeps the fill going if it was not the last to end.

**Rejected on paper.** Opening the fill as soon as the others go on, or when a feeder connects, is simpler. But then feeders that end a fill seconds apart, or that connect again to wait for the next fill, would keep it from ever ending.
