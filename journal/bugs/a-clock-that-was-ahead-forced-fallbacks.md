# A leader whose clock was ahead forced fallbacks

**Found by** the tester of the core. After an election, an open fill's blocks fell back to old payloads long before `fallback_after` had passed.

**Cause.** A new leader dates a fill by its wall clock. Commands waited for evidence of the beam time, but the gates used that date at once.

**Fix.** Until the leader's clock is proven, a wait counts from the latest start that the fill's marks allow. It then goes on where it was as soon as the dispatcher reports. Waiting for a proven clock was rejected, since that proof never comes once every readout has rebooted.

**Tests.** `TestALeaderWhoseClockIsAheadLetsNoBlockFallBackEarly` fails without the fix. `TestAWaitGoesOnAcrossAnElectionOnceTheMarksAreHeard` guards against the opposite mistake.

**Cost.** If the feeders are away during an election, a fallback can be late by the time for which their marks have stood still. A fill that had ended before the election still follows the wall clock, as the manual says.
