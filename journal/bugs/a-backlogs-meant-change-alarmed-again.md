# A backlog's meant change alarmed again

**Found by** the tester of the clients. A change showed in a backlog, and the crew gave `acknowledge --usual`. Each later run that stage two kept up with raised the alarm again.

**Cause.** Only the next backlog took the change as usual. The beam's watcher had no such finding, and kept its old counts.

**Fix.** If the beam's watcher is the first to begin a later run, it learns that row afresh, and so does a backlog that still drains.

**Test.** `TestAChangeInABacklogThatIsCalledUsualIsUsualForTheBeamToo`. The tester's script passes.

**Cost.** None was found.
