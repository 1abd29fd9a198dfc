# A loss while control was away named no board

**Found by** the tester of the control room (row Z5).

**Cause.** There were two. The history's record of such a loss never had parties. And the notice `events_lost` took its board from the rise of the farm's counters since the first heartbeat that the leader had heard. So it had the board only if that heartbeat was from before the loss.

**Fix.** A farm node also tallies the events that lack each board, and keeps that tally for control's return, as it keeps its losses. The notice and the record both read it. The record names the boards that a tenth of its events have lacked, up to 64.

**Test.** `TestALossWhileControlIsAwayNamesItsBoard`. On real processes, a board was garbled for 4 s while control was dead. The record named no board before, and now names it.

**Cost.** One more tally in the heartbeat of a node that finds incomplete events. During an upgrade, farm nodes with the previous program do not send it, so the notice may name no board. The live alarm is unchanged. A farm node that spoils events is told from a board only while control watches, so the record of an absence would name the boards that it spoiled.
