# Revoked users came back with an empty ledger

When control started on empty disks, a revoked operator was served in the control room, and could be back on the stores and the API.

**Found by** the tester of the guards. She acknowledged `ledger_stale` on the page, and in four rounds of eight control took her `recover --lose-data`.

**Cause.** Nodes replaced their list with whatever the orders had, even those of a ledger that nobody had checked. A stale ledger gave no orders, so a wiped control node never had a list.

**Fix.** The list has a stamp, and only a later list takes a name off. Stores, control nodes and a few others report their copies, and the leader passes the latest on even when it gives no orders.
A new leader serves users only once its ledger is known to be current, or the nodes have had time to report. A recovered ledger takes back the names that it has lost. A node with no list serves no user.

**Tests.** `TestOnlyALaterListLetsAUserBackIn`, `TestALedgerThatGivesNoOrdersStillPassesOnWhoIsRevoked`, `TestALedgerTakesBackRevocationsThatItHasLost`.

**Cost.** The nodes' file `revoked` is at version 2, and version 1 is read. After an election with stores down, users wait about a second. A store or control node with an empty disk refuses users until a leader has answered it.

**What is left.** If every node that has the list is away, nobody can know. [Nodes with an old list](a-store-with-an-old-list-of-users.md) were a bug of their own.
