# A store whose disk hung was shown as up

Its heartbeats went on, so no alarm named it, although the ledger had given up its copies.

**Found by** the tester of the stores, by freezing a file system under beam.

**Cause.** Alarms went by heartbeats, which need no disk.

**Fix.** A store watches its own writes of parcels and of the mirror. If one outlasts 5 s, the store is not ready, and `store_hung` names it.
Comparing the ledger's view with the heartbeats was not chosen: the two disagree for a moment whenever a store dies or returns.

**Tests.** `TestAStoreWhoseDiskHangsSaysSoUntilItAnswers` and `TestDiskAlarmsNameTheStore`.

**Cost.** A lock at each sync.
