# A beam time that was a little too late cost every event until then

**Found by** the tester of the clients. One wrong bit, worth 34 ms, cost 336 events in package `feeder` and in the C header (`one_bad_time_costs_its_followers.py`).

**Cause.** Only a time 50 ms past both the last event and the clock was doubted. Any other was written and marked, and the later events went back.

**Fix.** No threshold: every event waits for the next event or mark. A mark inside a block waits likewise if it is ahead of the clock at all. A mark that precedes a waiting event is passed over, since either may be wrong, and a driver that marks by a stale clock must not lose events for it.

**Tests.** `TestATimeThatIsALittleTooLateCostsOnlyItself`, and the header's check `little`.

**Cost.** `Event` and `kestrel_event` copy each payload once more. A driver that never marks reaches a boundary one event later.

**Not covered.** A mark that is under 50 ms too late still costs the events until then if it is behind the clock, or passes a boundary. Holding such marks would delay every block's end by one call.
