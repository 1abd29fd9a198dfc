# A backlog's histograms raised no alarm (Z4)

**Found by** the testers of decisions and of the field, with `no_histogram_alarm_once_stage_two_lags_a_run.py` and `lagging_stage_two_raises_no_alarm.py`. A mass peak had moved by a third, and stage two judged that run during the next. `histogram_changed` was never raised. A site whose runs are shorter than stage two's lag could never get it.

**Cause.** Counts go to their event's run, and the alarms looked only at the run that was taking beam.

**Fix.** Control also checks whatever counts have arrived for any other run or menu (`changes.Backlog`). Each run has windows and findings of its own, so a sound run cannot hide or clear a faulty one. The runs of one menu share their usual counts, and take over those of the beam if it has used them more recently.

A backlog needs three further rules.

- Half a minute of beam can arrive in one report, and would never make three periods of 4 s. So a window counts as many periods as its blocks and its events both cover. Only blocks that are new in the window count, and not the latest, which may have given only a few events. My first version went by the run's blocks so far, so with blocks of 20 s one burst could raise the alarm. This rule also serves a backlog of the run that is taking beam.
- No repair can end a change in the past, and a backlog can pass in a second. So the alarm stands for ten minutes.
- The ledger is asked for the run's masks, and every board that was masked in that run is left out.

**Not taken.** One watcher that follows the oldest growing run would miss runs that drain side by side. Adding up all the backlog's runs would dilute a faulty one.

**Tests.** `TestAChangeInABacklogIsShownBetweenFillsAndBesideASoundRun`, `TestABacklogThatArrivesAtOnceIsJudgedByItsBeamTime`, `TestABurstInABacklogOfLongBlocksRaisesNothing`, `TestAChangeThatDrainsAtOnceInThePresentRunIsShown`, `TestAChangeInABacklogCanBeCalledUsual`, `TestABacklogStartsFromWhatTheBeamHasShownToBeUsual` and `TestTheAlarmsGetEachRunsNewCountsOnce`.

**Cost.** One more record in the logbook, from site version 4 on. Before that, a new leader learns a backlog's usual counts afresh.

**What remains.** The built-in histograms are watched only in the run that is taking beam.
