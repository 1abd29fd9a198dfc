# A mover that had lost its turn cut a finished manifest down

A mover was cut off just before it locked a run's folder. Another finished and freed the run. The first then took the free lock, and wrote a manifest with 14 of the 89 events.

**Found by** the tester of the movers.

**Cause.** A lock shuts out an earlier turn only while a later one holds it.

**Fix.** Once it has the lock, a mover waits for control's answer to a report that it sends after that. The answer confirms the turn, and brings the run's description up to date. Any later turn must then take the lock from it.

**Test.** `TestAnOustedMoverLeavesAFinishedManifestAlone` and `TestOnlyTheAnswerToALaterReportConfirmsATurn`.

**Cost.** Each attempt begins with one more call to control.

Storing the highest turn in the manifest was considered. The released program refuses a manifest with a new key, so that would have worked only after an upgrade's finish.
