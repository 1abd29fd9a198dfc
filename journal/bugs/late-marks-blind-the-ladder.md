# Marks that lagged the clock made the beam's rate read as zero

A short farm then had 31% dead time, protected events included, while a higher level would have avoided it.

**Found by** the tester of clients' records: with boards whose marks steadily lag by 0.8 s (`late_marks_blind_the_ladder.py`), and with clocks stepped by 1.5 s before a takeover (`small_step_blinds_the_ladder.py`).

**Cause.** The rate's window ended at the last mark only if that mark's beam time was within a quarter of a second of the dispatcher's clock. With no rate, no site is short.

**Fix.** It ends there if the mark *came* within that time (`internal/dispatch/beam.go`), so the rate no longer depends on how the two clocks differ.

**Test.** `TestTheBeamsRateIsSeenThoughItsMarksAreBehindTheClock`.

**Not done.** Correcting smaller steps of the clock. A report that was held up looks just like one, and it would not help with late marks.

**Cost.** None known.
