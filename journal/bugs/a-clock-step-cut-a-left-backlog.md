# A step back of control's clock cut off a former holder's backlog

Control's wall clock was set back by 60 s during a fill. A holder then rebooted beside a spare, and all 4,400 events in its spill became `incomplete`.

**Found by** the tester of the record, with `spare_forgets_a_backlog.py`.

**Cause.** The record of the backlog counted its blocks by the wall clock, so the spare asked for only two.

**Fix.** The ledger counts them by the latest beam time that its evidence allows, as it does for commands.

**The same mistake elsewhere.** We searched for every difference from a fill's `Start`, and from the time at which a place was lent. The trial of a site's only readout, and the beam that takes a place from an uncabled spare, both counted from wall times. After a step back of an hour, such a spare kept the place for that hour. They now use the fill's beam time and the leader's monotonic clock. The guard's first readings of the load use the corrected start too.

**Tests.** `TestALeftBacklogReachesAsFarAsTheBeamWhateverTheWallClockSays` and `TestTheBeamTakesThePlaceFromAnUncabledSpareAfterTheClockIsSetBack`.

**Cost.** If the clock is in doubt, the record can name too many blocks. Events that the spare itself loses in those then wait for the former holder too.
