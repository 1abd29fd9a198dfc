# A burst in a backlog raised an alarm

**Found by** the tester of counts, with `burst_in_a_backlog_raises_an_alarm.py`. A held run of 22 s had one second of busy events, at block 16. As it drained, `histogram_changed` said that it had changed since block 0.

**Cause.** [The alarms for backlogs](a-backlogs-histograms-raised-no-alarm.md) judged counts that arrived together as one sum, and counted that verdict once for each period that the sum covered. Nothing showed that more than one of them had differed.

**Fix.** A sum counts only for the periods that must have differed. A burst can add any number of entries, but it cannot take away more than its periods usually have. So if a cell, or all the cells on one side of it, lack a share of their usual entries, that share of the periods is counted, after an allowance for chance. Otherwise the sum counts as one period.

**Not taken.** The full cure is for the farm to report each period's counts apart, and for both watchers to join the nodes' reports by period. That multiplies the size of reports and the leader's work, and there was no time to build and measure it.

**Test.** `TestABurstInABacklogThatArrivesAtOnceRaisesNothing`. The tester's script and both of row Z4 pass.

**Cost.** A change that only adds entries, or takes few away, is missed again if the whole backlog arrives within three periods, as it was in `52283076`. That was [cured later](a-fast-backlog-hid-a-hot-channel.md).

**What remains.** A change within one sum is dated from the sum's start, which is early but never late. By reading, a burst can still raise the alarm in a backlog whose entries for each event are also far below the usual, or if the burst has most of the sum's events.
