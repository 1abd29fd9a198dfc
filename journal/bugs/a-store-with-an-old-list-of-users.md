# A store with an old list served a revoked user

A store served her if it had started with a disk from before the revocation, if control refused it, or if it was cut off from control.

**Found by** the fixer of [the empty ledger](revoked-users-return-with-an-empty-ledger.md), by reading. `stale_stores_serve_revoked_user.py` shows the first two.

**Cause.** A node trusted whatever list it had, and new lists came only with orders, which a refused store does not get.

**Fix.** A node serves users only by a list that a leader has confirmed. It asks with a call of its own, which a refused node may make too. A store asks every 5 s, and trusts the answer for 30 s.
A refused store may be another site's, so it refuses the users of both lists, and keeps only its own.

**Tests.** `TestAStoreServesUsersOnlyWhileALeaderConfirmsItsList`, `TestAStoreThatControlRefusesFollowsRevocationsAndKeepsItsOwn`, `TestOneUserIsRevokedWhileTheSiteRuns`.
The last used to demand that a store which starts without control serves users.

**Cost.** With control down, reads that are under way end after 30 s, and at once on a store that restarts. Commands that follow a run wait for control and go on (`TestStoresThatWaitForControlCountAsItsOutage`).
A control node that has heard no leader since its start answers 503 to certificates in its control room. A read that no store answers is tried twice.

**What is left.** A store that is cut off from control serves a newly revoked user for up to 30 s.
