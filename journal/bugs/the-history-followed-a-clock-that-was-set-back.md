# The history followed a clock that was set back

**Found by** a tester, as a lead.

**Cause.** `history` and the control room sorted their lines by time. After a step back of control's clock, a `resume` came before its `hold`, and an alarm's end before its start.

**Fix.** A line is sorted no earlier than one that is known to precede it. The ledger's changes keep their own order, and `history` keeps the order of each alarm's start, acknowledgements and end. The times that are shown are unchanged.

**Tests.** `TestTheHistoryKeepsItsOrderAfterAStepBackOfControlsClock` and `TestTheLogKeepsItsChangesInOrderAfterAStepBackOfControlsClock`. It was not shown on real processes, which would need a step of the machine's clock.

**What remains.** Alarms have no number in the ledger's order, so only the clock places one among the changes and the other alarms.
