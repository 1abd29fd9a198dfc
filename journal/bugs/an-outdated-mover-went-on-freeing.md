# A mover with an outdated policy went on freeing

After control was restarted with a higher mark and without the first destination, the old mover freed 47 more blocks into that destination.

**Found by** the tester of the movers.

**Cause.** Control refused the mover's reports before it reviewed the turn. The mover took the refusal for an outage, and freed for its last excess again and again.

**Fix.** A refusal ends the turn on both sides. A leader frees nothing for a mover that has not shown it the same policy, and a mover uses each excess once.

**Test.** `TestAMoverWithAnOutdatedPolicyFreesNothing` and `TestARefusalEndsATurnAndAnOutageDoesNot`.

**Cost.** After a change of leader, freeing waits for the mover's next report.
