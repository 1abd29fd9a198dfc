# A pause made a backlog pass for a full memory

**Found by** [a review](../checks/review-of-the-last-changes.md), by reading.

**How it showed.** Nobody has seen it on real processes in the middle of a fill. The dispatcher could give up on other readouts, because one that had been paused reported a full memory.

**Cause.** A buffer remembers for half of its time that its feeder is catching up, and a pause used that time up. An earlier cure hid every full memory after a stop, even a ring's.

**Fix.** The buffer is told of the pause. After a stop, a memory is no pressure only if all its feeders use TCP. [The rule's entry](../one-rule-for-a-fills-end.md) has the cost, and what failed.

**Test.** `TestABufferHearsOfAPauseBeforeTheDispatcherHearsOfItsMemory` and `TestAFeederThatWasCatchingUpBeforeAPauseStillIs`.
