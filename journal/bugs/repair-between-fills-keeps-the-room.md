# A reboot between fills left two buffers full and the third empty

With a deep backlog, a store's reboot of 20 s cost most of the next fill, since a write needs room in two racks.

**Found by** the tester of the stores: `repair_between_fills_takes_the_room.py`.

**Cause.** Without beam, repair may fill the other buffers. When the store returned, the surplus copies were deleted in the order of the ledger's list, where its own came last.

**Fix.** Surplus copies of parked events are deleted from the fullest buffers, counting the deletions already ordered. That waits for the returning store's whole inventory.

**Test.** `TestAStoreThatReturnsGivesTheOthersTheirRoomBack`.

**Cost.** None found. While the store is still away, the others stay as full as repair made them.
