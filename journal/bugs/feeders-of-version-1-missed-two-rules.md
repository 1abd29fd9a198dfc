# Feeders of version 1 missed two rules

Between fills, a readout's place did not follow a feeder of version 1 that was pointed back at a repaired machine. A restarted readout also welcomed such a feeder to a fill that the site had ended, and the feeder could take that for the next.

**Found by** reading the code. Both were in the README's list of issues without tests.

**Cause.** Such a feeder is turned away until there is a fill, so it was almost never connected at a heartbeat. And only version 2 waited for a restarted readout to hear of newer orders.

**Fix.** A feeder that has said hello in the last 2 s counts as pointed at the readout. Its welcome is held back until the readout has heard the orders. A fill that the rest of the site has ended is not offered if there is a newer one.

**Tests.** `TestAFeederOfVersion1ThatWaitsForARunCountsAsPointedAtTheReadout` and `TestARestartedReadoutDoesNotWelcomeAFeederOfVersion1ToAFillThatIsOver`.

**Cost.** After a restart the welcome can take as long as one of version 2. Once the next fill is open, such a feeder can no longer add to the last one's tail.
