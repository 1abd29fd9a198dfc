# A pause of control spoiled the history (U5)

**Found by** the tester of the control room. After a pause of 30 s the history had a rate of 47.5 kHz, with a beam of 500 Hz. An alarm that had cleared was merged into a new one.

**Cause.** Rates were divided by the time between the heartbeats' arrivals, and heartbeats that had waited arrived together. An alarm's record ends 10 s after the alarm, but only a look could end it, and the next look raised the alarm first.

**Fix.** The time between two heartbeats is at least what the node's own clock says. The end of an absence ends the records of the alarms that had cleared before it.

**Tests.** `TestHeartbeatsThatWaitedForControlGiveNoImpossibleRate` and `TestAnAlarmThatClearedBeforeControlWasAwayIsNotMergedWithALaterOne`.

**Cost.** After a step of a node's clock, its rates are low or unknown for a few seconds.
