# A run that was cut short showed no loss

After `run stop --force` with a paused feeder, the page said "100% in this run" beside "about 53% recorded", with no alarm.

**Cause.** The fill's share counted the events that no feeder had sent. The run's live time was a second formula, which did not, and `events_lost` knew only of events with IDs.

**Fix.** The run's live time is now the fill's formula, applied to one run. The banner, the run's entry in the log and `events_lost` all take the estimate from `model.UnheardEvents`.

**Test.** `TestARunThatWasCutShortShowsItsLossEverywhere`.
