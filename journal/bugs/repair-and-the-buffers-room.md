# Repair misjudged the buffer's room

Repair filled the buffer under beam, so that one store's reboot caused dead time, and a full buffer stopped the repair of archives, which lie outside it.

**Found by** the tester of the stores: a reboot of 20 s cost 17,100 of 29,500 events, and 14 of 19 archives stayed on one copy with 39 GiB free.

**Cause.** One flag, `Full`, answered for every kind of segment, and was set only at 97%, past where parking stops.

**Fix.** A store reports its disk's room apart from its buffer's. Under beam, a parked segment is copied only into a buffer that stays under 60%, where prescales would begin, or under 80% if its other copy is known to be lost.

**Tests.** `TestUnderBeamRepairLeavesTheBufferItsRoom` and `TestAFullBufferDoesNotStopTheRepairOfArchivesButAFullDiskIsSpared`.

**Cost.** With a deep backlog under beam, parked events stayed on one copy, [until copies could go beside the buffer](a-deep-backlog-on-one-copy.md).
