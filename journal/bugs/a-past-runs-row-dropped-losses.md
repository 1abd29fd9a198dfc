# A past run's row left out masked and unexamined events (U2)

**Found by** the tester of the control room, in a browser. A run with 15,000 masked events looked perfect in the history.

**Cause.** The row copied three kinds of loss from the run's totals by hand.

**Fix.** It uses `Totals.Losses`, as the fill's row does.

**Tests.** `TestAPastRunsRowHasEveryKindOfLoss`.

**Cost.** None.
