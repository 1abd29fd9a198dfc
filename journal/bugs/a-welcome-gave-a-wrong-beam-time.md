# A welcome gave a driver a wrong beam time

A readout's machine rebooted under beam with its clock 60 s ahead, and its driver restarted. All events were `incomplete` for the next 60 s, even if the driver's own clock was right.

**Found by** the tester of the clients. For such a driver it was a bug of [an earlier fix](a-restarted-driver-took-a-stepped-clock.md).

**Cause.** The readout welcomed its feeders after the dispatcher's first call, but sets its clock back only after five. A driver keeps the time of its first welcome.

**Fix.** If the first call's time is over 0.5 s behind its own, the readout waits for a second call. That one cannot be older than the answer to the first, so it settles the matter, and the welcome goes by it.

**Test.** `TestTheFirstWelcomeAfterABootHasTheSitesBeamTime` failed before. It also has the opposite case, a right clock and a first call that was held up. The tester's script then held 3 times of 3.

**Cost.** Such a readout takes its first marks one call later.

**What remains.** A readout that no dispatcher calls within a quarter of the buffer's time welcomes its feeders with no beam time. A new driver then goes by its own clock.
