# A TCP backlog in large packets, or with its marks behind it, was dead time

**Found by** the tester of the feeders. A third to a half of the backlog was dropped beside an empty spill (`backlog_shapes.py`).

**Cause.** Only marked events can be spilled. Packets were cut into parts of 8 MiB, of which two fill a small readout's memory before a mark can be implied. And no mark can be implied past a boundary, since only the feeder knows the ID there.

**Fix.** Parts have 1 MiB, and take their time from their last fragment. Packets that would clog the memory wait in a nameless file on the spill's disk, and enter memory one by one when their mark comes, as version 1's always did. A lane that finds no room while it waits for other lanes is held back, and no longer dropped.

**Tests.** `TestABacklogOfAnyShapeLosesNothing`, with one feeder and two, and `TestEventsOfNearlyHalfTheMemoryLoseNothing`, for both versions.

**Cost.** Such packets are written to disk twice. They may take as much room as the spill has free. A large packet whose fragments have no true beam times also waits there.

**What did not work.** Giving each part the whole packet's time: the merger then takes that lane for stuck beside another. And two feeders still lost packets in a quarter of the tries, until the wait for room looked again after each change.

**What the tester of the fix found.** The file kept its room while marks trailed the packets (`shelf_never_empties.py`): each packet's hole was smaller than a block of the disk. Holes now begin at the file's start (`TestAShelfThatNeverEmptiesGivesItsRoomBack`).
It also showed that after a readout's restart a lane had no last mark, so nothing was shelved, and half of such a backlog was dead time (`backlogs_with_faults.py`). A new lane's last mark is now the buffer's head (`TestABacklogWithAllMarksBehindLosesNothingOnALaneThatIsNew`).
One of that tester's leads was true as well: a packet that was repeated made those on disk before it look like strays, and 52 of 180 events were lost. Only a packet with new events now shows a stray (`TestAPacketThatIsRepeatedInABacklogCostsNoOther`).
A fixer's random trial found that with several lanes, packets that waited for a mark and packets that waited for other lanes could each take half of the memory. The packets that they all waited for were then dropped. Both kinds together now stop at two thirds (`TestPacketsThatWaitLeaveRoomForThoseThatTheyWaitFor`).
