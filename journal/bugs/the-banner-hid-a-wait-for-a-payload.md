# The banner hid a wait for a payload (U5)

**Found by** the tester of the control room. A run waited for `gains` for ten minutes, and neither the page nor `status` said so.

**Cause.** Only the alarm `payload_late` showed a wait, and a wait without a deadline raises it only once the buffer is filling.

**Fix.** The banner names the oldest run that waits, and its conditions.

**Tests.** `TestTheBannerTellsOfAWaitForAPayload`.

**Cost.** None.
