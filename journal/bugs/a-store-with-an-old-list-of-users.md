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

## A store that is cut off

It still served a user for up to 30 s after `site revoke` had said that she was out (`stores3/cut_off_store_serves_revoked_user.py`). The docs of 6bf5b62 gave no time, so the command's success is the promise.

Nothing can tell such a store. It could only ask control before each reply, which would put every read behind a commit, or trust its list for a shorter time, which narrows the gap and ends reads at every election.

**Fix.** The command waits instead. A store's heartbeat says which list it heeds, and its trust runs from the sending of a heartbeat. The leader confirms a revocation once each store heeds the list, or its trust must have run out.
Until then the call answers `not_ready` every 10 s, with the stores' names, and the command repeats it.

**Tests.** `lists_test.go`, `TestAStoreTrustsItsListNoLongerThanItsLastHeartbeatTellsTheLeader`. They replace the expected failure, which measured the trust and not the command.

**Cost.** The command takes two heartbeats longer, and up to 30 s if a store has just fallen silent, or is silent under a new leader. Control refuses the user at once. A heartbeat has one more field.
