# Spilled events that waited left no room for a second outage

Two outages each took 65% of the spill, 12 s apart. The second lost 4,556 events, where `97425caf` emptied the spill by prescaling and lost none.

**Found by** the tester of the floor, on real processes, in one run of each program.

**Cause.** [Spilled events wait](../the-buffers-floor.md) for room in the buffer until the spill is 90% full, so that an outage sheds nothing. The spill's room is then missing for the next outage.

**Fix.** The wait now [ends when a spill is a third full](../the-buffers-floor.md), so an outage of two thirds of the spill is always covered.

**Test.** `TestSpilledEventsWaitOnlyWhileMostOfTheSpillIsFree`.

**Cost.** An outage that takes over a third of the spill brings prescales, as it did before the wait existed. The two promises conflict, and beam comes first.