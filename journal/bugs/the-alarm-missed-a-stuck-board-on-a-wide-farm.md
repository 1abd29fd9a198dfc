# The alarm missed a stuck board on a wide farm (M8)

**Found by** the author of [the fix of the flags](a-stuck-board-passed-on-a-wide-farm.md), which left the alarm as it was. With 64 farm nodes and ten events a second, a board stood still for 6 s, and `board_stuck` was never raised.

**Cause.** The alarm counted each node's comparison with its own previous sample, however old. Every node's first sample in the standstill was then a change.

**Fix.** The alarm's tallies now leave out comparisons across more than 250 ms, as the flags' records do. The monitor compares those samples' digests instead, as they arrive.

**Rejected on paper.** The alarm could show what the check of the blocks has found. But that reads a block only once it is built, so with long blocks the alarm would begin and end up to a block late.

**Test.** `TestTheAlarmNamesAStuckBoardOnAWideFarmWithThinBeam` was the expected failure. It now has 1 to 500 nodes that report in turn, and a quiet board that must not be named. On real processes the alarm came 4.2 and 4.5 s into the standstill, and ended within a second of it.

**Cost.** In the middle of an upgrade, a leader with the previous program gets no comparisons for its alarm from a new farm node that has fewer than four events a second.

## A sound block that stays unchecked

This is still open. If the whole farm and control's leader die before a block's samples are read, those samples exist nowhere, and the block's rejected events are gone. Nothing can check it afterwards, and to call it good would be a guess. Only keeping the samples on the stores with each slice's verdicts would prevent that. That changes the format of parcels and adds to every write, and has not been tried.
