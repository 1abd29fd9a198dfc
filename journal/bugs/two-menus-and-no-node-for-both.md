# A segment with two menus waited for ever if no one node could run both

**Found by** a developer, by reading.

**Cause.** A task needed one node for all of its segment's menus. After a change of programs, each node may be able to run only one of them.

**Fix.** If no farm node can run all the menus that have been refused, one that can run some gets the task. It judges their events, and leaves the rest undecided in its result, where suspects wait. The next node takes them from there, and may leave some in turn.

**Tests.** `TestASegmentWhoseMenusNoOneNodeCanRunIsJudgedInParts`, `TestANodeLeavesTheEventsOfAMenuThatItCannotRunToAnother` and `TestEventsThatAnotherNodeLeftAreDecidedAsIfItHadNot`. It was not tried on real processes.

**Cost.** The events that are left are written once more, and judged in the suspects' slower lane.
