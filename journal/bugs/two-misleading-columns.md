# Two exported columns misled

**Found by** the second tester of decisions, with `export_columns_mislead.py`. After a switch from a line `di-mu` to `di_mu`, `line_di_mu` was false for all that the second saved. And `stream_NAME` was true for rejected events in quarantine.

**Cause.** Columns went by a line's exact name, so the second got a numbered column. A quarantined event's record names the streams that would have taken it.

**Fix.** Names that are spelt alike share their columns, unless one menu has both. No incomplete event is in a stream's column; `line_NAME` still says what fired.

**Test.** `TestColumnsFollowARespeltNameAndPutNoRejectedEventInAStream`.
