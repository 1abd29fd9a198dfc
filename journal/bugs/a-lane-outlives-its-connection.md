# A lane's state outlived its connection

Packets that were sent again on another lane were dropped, a restart beside a silent board spoiled every later event, and the older of two connections could win.

**Found by** the testers of feeders and of other systems' failures.

**Cause.** A lane kept its marks and its highest ID across connections. After a restart, events that a lane had not reached were withheld until its first packet. Connections that waited for a run joined it in any order.

**Fix.** A lane takes any packet that fills a hole, and an event that two lanes have is taken once. When a lane of several connects again, its marks beyond the head are forgotten. A restarted readout serves what it has, since a verdict that lacks a board now loses to a whole one. The connection with the higher serial number wins.

**Test.** `resend_test.go` in `internal/readout/feed`, and `TestAfterARestartEachRingsEventsAreServedWhateverTheOtherHas`.

**Cost.** None.

## A sibling's connection that is half open

**Found by** the second tester of the feeders, by reading. A lane that was back first and sent at once met its sibling's old marks, so the packets that the feeder now dealt to that sibling were lost.

**Fix.** When a lane connects again, the head waits up to 250 ms for its siblings to do so, unless that would lose events.

**Tests.** `TestALaneThatIsBackFirstDoesNotMeetItsSiblingsOldMarks` and `TestALaneThatIsBackAloneGoesOnWithItsSiblingsMarks`.

**Cost.** Events wait that long when one lane alone connects again. A feeder that deals otherwise and takes longer to connect its other lanes still meets their old marks.

**Not taken.** Forgetting a connected sibling's marks: if it is alive, it never sends its boundaries again.

## Packets of an earlier deal

**Found by** a fixer's random trial of the way in, with breaks, restarts and backlogs. Once memory was half full, a mark was implied from packets that a lane had got before its feeder connected again. Earlier packets that the feeder now dealt to that lane came too late, and were lost.

**Fix.** Only packets up to the newest of the present deal imply a mark. The others are dropped when memory is full, since they would leave the present deal no room. A feeder that does not send them again loses them.

**Tests.** `TestNoMarkIsImpliedByPacketsOfAnEarlierDeal` and `TestPacketsOfAnEarlierDealGiveWay`.
