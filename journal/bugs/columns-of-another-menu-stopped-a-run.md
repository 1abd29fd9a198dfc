# A policy's `columns` stopped every run whose menu lacked one

With the manual's own example, a run with a menu of jets alone got no tables, and was never freed.

**Found by** the tester of the movers.

**Cause.** The mover inherited the command's check for typing mistakes.

**Fix.** A pattern that matches nothing gives a warning in the mover's log. If none matches, the table has `run` and `event`.

**Test.** `TestAMakerTakesColumnsThatAMenuLacksAndStopsWithoutItsLock`.

**Cost.** A mistyped pattern raises no alarm. Correcting it has the tables made again.
