# Dead time was silent in a run that `run next` followed at once (U2)

**Found by** the tester of the live path. About 16,940 events of a run were dead time, while the control room showed 100% live time and no alarm (`dead_time_is_silent_after_a_quick_run_next.py`).

**Cause.** The monitor was given the newest run and those that it already followed. A run that was never the newest at a look was never followed.

**Fix.** It is also given every run that has begun since.

**Tests.** `TestARunThatWasNeverTheNewestAtALookIsFollowed`.

**Cost.** None.
