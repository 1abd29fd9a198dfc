# Clumps and short runs mislead the alarm of contents

**Found by** the tester of the clients, on real processes. Both are open, and no fix has been tried, for lack of time to measure one against false alarms.

| How it showed | Cause, by the tester's reading | Expected failure |
|---|---|---|
| A steady histogram of showers, or of the tracks' `z0` in 400 bins, raised a lasting `histogram_changed` | A bin's variance allows for an event's many entries only if their mean is over 1. Once a bin differs, nothing more is learnt | `TestOpenBugRowsThatComeInClumpsRaiseAFalseAlarm` |
| A line of 12 events a second changed its mass, and runs of 20 s raised nothing | Each run restarts the windows and their streaks | `TestOpenBugShortRunsHideAChangeOfASparseHistogram` |
