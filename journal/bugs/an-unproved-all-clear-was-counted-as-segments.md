# An unproved all-clear was counted as segments (U5)

**Found by** the fixers, in the alarms of sites whose stores had restarted or joined. For some seconds `under_replicated` said "1 segment is not on two racks", although every segment was.

**Cause.** The ledger adds at least 1 to that count until it has checked the stores, so that nobody takes another rack down meanwhile. The alarm, the page and `scrub` read the sum as segments.

**Fix.** The status gives that part as `unproved`. The alarm is raised for just as long as before, but counts only the segments that are known to be short. If there are none, it says that control has yet to confirm the copies, and the page shows no figure.

**Tests.** `TestAnUnprovedAllClearIsNotCountedAsMissingCopies`, and a further check in `TestTheAllClearCoversResultsPastTheEndOfAFinishedFill`.

**Cost.** One more key in the status. `under_replicated` keeps its value, since programs wait for it to reach 0.
