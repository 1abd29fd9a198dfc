# Spilled events gave up waiting too soon

**Found** by [the tester of the floor](../checks/the-floor-and-the-faster-path.md). Spilled events were prescaled after 10 s, although stage two was making room.

**Cause.** The wait ends when the buffer reaches no new low for 10 s. Its first low was taken before the slices in flight had landed, so the fall from their peak counted for nothing.

**Fix.** The low follows the fill up until those slices have landed (`planner/spilledwait.go`).

**Test.** `TestSpilledEventsWaitWhileTheBufferFallsFromItsPeak`.

**Cost.** None. A buffer that is not falling still ends the wait after 10 s.
