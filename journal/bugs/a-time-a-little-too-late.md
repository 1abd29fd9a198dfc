# A beam time that was a little too late cost every event until then

**Found by** the tester of the clients. One wrong bit, worth 34 ms, cost 336 events in package `feeder` and in the C header (`one_bad_time_costs_its_followers.py`).

**Cause.** Only a time 50 ms past both the last event and the clock was doubted. Any other was written and marked, and the later events went back.

**Fix.** No threshold: every event waits for the next event or mark. A mark inside a block waits likewise if it is ahead of the clock at all. A mark that precedes a waiting event is passed over, since either may be wrong, and a driver that marks by a stale clock must not lose events for it.

**Tests.** `TestATimeThatIsALittleTooLateCostsOnlyItself`, and the header's check `little`.

**Cost.** `Event` and `kestrel_event` copy each payload once more. A driver that never marks reaches a boundary one event later.

## A late mark that is behind the clock, and a time that is too early

**Found by** reading that fix. A mark that was too late, and was behind the clock or passed a boundary, had every event refused until then. And an event whose time was a little too early displaced the sound one that waited, with no error.

**Cause.** Where two times disagreed, the libraries always blamed the same one: the event against a mark, and the older of two events.

**Fix.** A mark's time binds events only once something has followed it. The readout goes by IDs, so earlier events are written, and the next mark that passes the wrong one covers them. Of two events out of order, the older waits for one call more. It is left out if that is earlier too, and otherwise both are written with their own times, on which the boards then vote.

**Tests.** `feeder/early_test.go`, and the header's checks `early` and `behind`.

**Cost.** Room for a second waiting event. An event that is a little too early, and precedes only a mark, is written where it was refused.

**Not covered.** A wrong mark that passes a boundary begins that block up to 50 ms early, unless other readouts outvote it. Holding such marks would delay every block's end by one call.
