# A lane's state outlived its connection

Packets that were sent again on another lane were dropped, a restart beside a silent board spoiled every later event, and the older of two connections could win.

**Found by** the testers of feeders and of other systems' failures.

**Cause.** A lane kept its marks and its highest ID across connections. After a restart, events that a lane had not reached were withheld until its first packet. Connections that waited for a run joined it in any order.

**Fix.** A lane takes any packet that fills a hole, and an event that two lanes have is taken once. When a lane of several connects again, its marks beyond the head are forgotten. A restarted readout serves what it has, since a verdict that lacks a board now loses to a whole one. The connection with the higher serial number wins.

**Test.** `resend_test.go` in `internal/readout/feed`, and `TestAfterARestartEachRingsEventsAreServedWhateverTheOtherHas`.

**Cost.** None.
