# Histograms were charged only for their entries (M6)

**Found by** the tester of decisions, with `histogram_cuts_escape_the_budget.py`. A shifter added one histogram for each of 480 boards, with `cuts: [board == N]`. That makes 481 entries for each event, but tests 230,400 rows. Stage one then needed over twice the farm, and a fifth of the beam became dead time.

**Cause.** The budget counted the entries that passed the cuts. So did the limit for one event, and the point at which a batch looks at its budget again. Histograms whose tables are computed aside were not charged at all for their filling.

**Fix.** All three count work (`menu.Entries.Work`), whose unit is one row that one histogram looks at. Every three cuts, or steps of a search among uneven edges, cost one unit more. Asking a group of histograms whether it samples an event costs one too. Filling aside is charged to the same budget.

**Tests.** `TestHistogramsAreChargedForTheRowsThatTheyTest` and `TestABatchStopsFillingOnceItsBudgetIsSpent`.

**Cost.** Such a menu's histograms now see about nine events a second for each worker, and `eligible` shows what they have missed. One histogram with the board on an axis sees them all. An ordinary histogram pays one more addition for each event.
