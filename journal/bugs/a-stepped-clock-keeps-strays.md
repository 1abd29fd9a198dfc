# After a step of the clock, strays could block a ring

Packets that no mark covers were freed later by as much as the clock had been set forward, and a ring full of them took no events meanwhile.

**Found by** the tester of the core under load, by reading. A unit test then showed it; it was not run on processes.

**Cause.** A mark was dated by the run's wall-clock start, and set against the present. After a step forward every mark looked like a backlog, for which waiting packets may be true.

**Fix.** A mark is dated by the buffer's beam clock, which [outlasts a step](a-stepped-clock.md).

**Test.** `TestStraysAreFreedAfterAStepOfTheClock`.

**Cost.** None.
