# Revocations were lost with the ledger

**Found by** reading, as what [an earlier fix](revoked-users-return-with-an-empty-ledger.md) had left.

| How it would show | Cause | Fix | Test |
|---|---|---|---|
| After a power cut, control starts on empty disks before the stores do, and obeys a revoked operator | Readouts and farm nodes speak for the stores, but had the list only in memory | They store it too. They do so in the background, so a hung disk stops no heartbeat | `TestAReadoutStillKnowsWhoIsRevokedAfterAPowerCut` |
| A recovery loses a revocation while the nodes that know of it are away. Another user is then revoked. The nodes return, and the first user stays in for good | The later list replaced the earlier one whole | A ledger that has been recovered takes back any name for which its history has no undo | `TestALostRevocationReturnsEvenIfTheListHasChangedSince` |

**Cost.** One small file on up to eight readouts and eight farm nodes. `b2c413b` ignores it.

## Control that runs alone

Control could start on empty or old disks while no node with the list ran, and then served a revoked user. This entry used to say that no fix exists, because such a control looks like a new site.

**Cause.** The leader trusted its list after a second or so, whether or not any node had called.

**Fix.** It refuses both. A leader serves users only once a node that keeps the list has called, other than a control node. If the ledger is blank, that node must have a list, or stores in two racks must have called.

**Test.** `TestControlOnEmptyDisksServesNoUserUntilItCanTellWhoIsRevoked`.

**Cost.** While only control runs, even `kestrel status` is refused, with the reason. A new site answers once stores in two racks run.

**A trap.** A client with a node's credentials and no node's name sends the name of its Unix user, so the tests' stores were refused as users. Calls that only nodes can make are no longer checked against the list.

**What no fix can cover.** Control and the stores of two racks may all run on empty disks, while every node with the list is off. Every running byte is then that of a new site with one store down, whose operator must be able to give `--new-site`. The user is shut out again as soon as a node with the list calls.

**A gap in that fix**, which the second tester of the stores found by reading. Beside an old ledger, one farm node with an empty disk was enough. A node now counts only if its first heartbeat shows a list or a fill (`TestANodeWithAnEmptyDiskDoesNotVouchForAnOldLedgersRevocations`). A node that was off during the revocation, or that has had orders from an earlier leader on the same old ledger, still counts. Waiting for the stores in every case would leave nobody able to stop the beam after an election while they are down.

## Control from an older backup

**Found by** the reviewer of the proof. Beside an old ledger, a store that had missed the revocation was enough for the leader, which then let that store serve the user.

**Fix.** While the ledger is not known to be current and stores in two racks are unheard, the leader marks its list as unproved, and no store serves users by such a list. Readers lose nothing, since control lists no blocks in that state. So a revoked user reads no event in that state. `recover --lose-data` ends the state, so it [needs a node's credentials](../a-recovery-holds.md#a-revoked-user-and---lose-data) then.

**Tests.** `TestAStoreServesNoUserByAListThatIsUnproved` and `TestAnOldLedgersRevocationsAreUnprovedWhileTwoRacksAreUnheard`.

**What is left.** Control itself still serves that user the few calls that an unchecked ledger takes, such as `status`, `run stop` and `recover`. The second test expects that failure. Every running byte is the same as on a site with no revocation whose two racks are destroyed, and there an operator must be able to stop the beam and give `recover --lose-data`. So some name must be served that may have been revoked. Serving only the site's first operator would narrow that, but would shut the crew out after every restart of control beside two dead racks. I judged that the greater harm.

## Commands wait for a proved list

**Fix.** While the list is unproved, control now refuses every user's command but a plain `recover`, which is how the list gets proved. That includes commands from the control room's page. A node's credentials cannot be revoked, so `--as-node` still stops the beam. The list also counts as unproved whenever the ledger's own check waits for stores, which covers one empty rack beside a silent one.

**Not shutting the crew out.** `site revoke` succeeds only once every store has the new list or has stopped serving users. So a store that still serves users has every confirmed revocation. It now says so in its heartbeat, and one such store proves the list. An election beside two dead racks therefore changes nothing for the crew. They need `--as-node` only if no such store is left: all stores are down or have restarted, or there has been no leader for 30 s.

A control node's own list was considered as such a witness, and rejected. `site revoke` does not wait for control nodes, so it would prove nothing.

**Test.** `TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList`.

**The limit.** Let control run from a backup, the two racks that had the revocation run on empty or old disks, and every other running node have missed it. Every running byte is that of a site on which nobody was revoked, and no store is left to wait for. While stores are silent, control also still answers questions such as `status`. That is a choice, since the crew must see which stores to start, and no event can be read then. So it stays a known issue.
