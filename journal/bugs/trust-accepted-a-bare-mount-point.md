# `transfer trust` accepted another destination's bare mount point

An operator trusted a destination that had lost a table. The archives' mount had gone meanwhile, and the same command accepted the bare mount point. The next run's 54 saved events were freed into it (L7).

**Found by** the tester of the clients, in 2 runs of 2.

**Cause.** [The fix that gave destinations their marks](a-destination-was-known-by-its-url.md) had given one command two meanings, for all destinations at once.

**Fix.** Other storage is accepted only at the URLs that the command names. While the mover finds other storage at any further URL, the command is refused and says where.

**Test.** `TestOtherStorageIsAcceptedOnlyByItsURL` failed without the fix. The older test of replaced storage now names its URL. The tester's script, run once, now stops at the refusal.

**Cost.** The command takes arguments, and its API call has one optional key.
