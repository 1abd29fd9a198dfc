# A TCP feeder's events were dropped while there was room

A backlog with few marks found no room beside an empty spill, a second feeder that came 4 s later lost the whole outage, and package `feeder` forgot unreleased events with a quarter of its ring free.

**Found by** the testers of feeders and of the clients.

**Cause.** Only marked events can be spilled. A lane that filled half of the memory ended the wait for the others, even if it was itself sending a backlog. The package freed what was taken from three quarters on.

**Fix.** Unmarked packets that fill half of the memory imply a mark, short of the next boundary. A lane that sends a backlog is held back for up to 30 s. The package frees a taken packet only for one that does not fit.

**Test.** `TestABacklogWithOneMarkIsSpilledHoweverLarge`, for both versions of the protocol, `TestAFeederThatSendsABacklogWaitsForAnotherThatIsLater` and `TestWhatIsTakenAndNotReleasedIsKeptWhileTheRingHasRoom`.

**Cost.** Such events may be built before their feeder's mark comes.
