# `run stop` said "Nothing to do" beside a running run

**Found by** a tester of recovery, as a lead.

**Cause.** A recovery can go on from the middle of one fill, and list a later one as lost. The stop took the newest run for the current one, and that had ended. The earlier fill stays open until the dispatcher has reported that it is over.

**Fix.** A stop that names no run ends the open fill.

**Test.** `TestAStopEndsTheOpenFillThoughALaterRunIsLost`.

**Cost.** None.
