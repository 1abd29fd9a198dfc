# A fill was 100% recorded although its tail had lost events (U2)

**Found by** the tester of the live path. Two of three feeders came back to a fill that had been cut short, and 5,003 of its 7,501 collisions went into the tail as incomplete. The row said 100%, exact (`fill_is_100_percent_although_its_tail_lost_events.py`).

**Cause.** The tail's blocks cancelled the time that was cut short, but the row left the tail out.

**Fix.** A late run that begins before the stop of a fill that was cut short counts in the row.

**Tests.** `TestAFillsRowCountsATailFromBeforeTheStop`.

**Cost.** A run's description has the new field `before_stop`. If such a tail goes on past the stop, the row counts those collisions too.
