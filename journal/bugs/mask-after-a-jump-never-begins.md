# A mask just after a jump of the counter never began

**Found by** the tester of the feeders. It was placed 22 hours ahead, and every later one behind it (`mask_after_a_jump.py`).

**Cause.** The jump was taken for the beam's rate.

**Fix.** One measurement of over 16 times the known rate is left out, and a second is believed. The dispatcher's rate and the fill's mean are held to the same test. A first try bounded the rate by the fill's own, but real boards may be far faster than that.

**Tests.** `TestAJumpOfTheCounterDoesNotPutOffAMask`.

**Cost.** A smaller jump can still delay a mask by some seconds. A jump within a leader's first measurement is still taken for the rate.
