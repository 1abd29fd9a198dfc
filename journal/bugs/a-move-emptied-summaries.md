# A move emptied summaries without `--force`

**Found by** the tester of decisions and summaries.

**How it showed.** A backlog was moved to a release whose kept table had lost two of its three columns, and to a menu with a mistyped constant that left the table with no rows. Both moves were accepted, and 300 summaries of a protected stream lacked those values for good.

**Cause.** The trial compared the names of the kept tables, and the lines that fire. Neither changes in these cases.

**Fix.** A move is now judged by what the summaries would hold.

- A kept column that has gone is refused with no sample, as a table that has gone is.
- The sample's summaries are compared for each line and table. Rows are held to the rule for events, so a fall by half is refused. A line's own figures are used, so that a busy line cannot hide a rare one in the same stream.
- A column that is left with only zeros, or with no numbers, is refused too. A mere rise in its zeros is not, since a flag or a count may rightly do that.
- A line counts as changed if the code or constants of a table that it keeps have changed. If the sample cannot vouch for it, the move needs `--accept-rare`.

No trial can tell wrong values from better ones, so a constant that only scales a column passes.

**Tests.** `TestAMoveIsJudgedByWhatTheSummariesWouldHold` and `TestAMoveThatDropsAKeptColumnKeepsLess`.

**What the first fix missed.** Its tester had a threshold leave 56% of the events with 56% of their rows, and a constant turn 99% of a column into NaN. Both moves passed. All of a line's rows now count too, and so do a column's finite values. The test is `TestAMoveIsJudgedByAllTheRowsAndNumbersThatItLoses`.

**Cost.** The trial decodes two summaries for each event. A move that changes a kept table of a rare line now needs `--accept-rare`.
