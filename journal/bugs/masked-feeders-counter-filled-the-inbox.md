# A masked feeder whose counter had jumped made every event dead time

A readout had two feeders on TCP. The event counter of one jumped ahead by 2^20, and the crew masked its boards. Ten seconds later the whole detector had 100% dead time, even after that feeder was switched off.

**Found by** the tester of the live path.

**Cause.** A lane's packets were freed only when the head passed their IDs. Packets with IDs far ahead therefore filled the inbox, which all TCP feeders share.

**Fix.** A masked lane's packets are also freed when the head passes the time of the mark that covers them. Its marks may be wrong too, or missing. So a masked lane that has crowded the inbox loses all its packets there when the inbox runs short.

**Test.** `TestAMaskedLaneWhoseCounterHasJumpedLeavesTheInboxFree` and `TestAMaskedLaneGivesUpTheInboxWhateverItsMarksSay`.

**Cost.** None in speed or format. The dispatcher is told of drops only as far as the unmasked lanes have marked. Suppose that those lag until the inbox is full, and that an unmask then begins among events which the masked feeder had already sent. Those events are `incomplete`, as they are when a masked ring overflows.

**Rejected.** Telling the dispatcher the dropped packets' own IDs would let a wrong counter put off the next change of mask by up to 2^32 events.
