# A stop ended a fed run in the past

`run stop` went by the readouts' marks, so feeders that were behind lost the events from before the command, with every block `complete`.

**Found by** the testers of feeders, of clients' records and of other systems' failures: up to 4,072 events were in no run. The work on commands had since made the stop wait 2 s for such marks, which only moved the edge.

**Cause.** The dispatcher took marks that stood still for a feeder that replays a file slowly.

**Fix.** The stop lies after the request. The one exception is for marks that move steadily, do not gain on the clock, are not held back by the site, and would need over 30 s. If a fill's marks end more than a second before its stop, for that reason or because the feeders never came back, the history says `run cut short`.

**Test.** `TestAStopIsNeverSetBeforeItsRequestHoweverLongTheMarksStandStill`, `TestAStopWaitsForSlowFeedersOnlyIfTheyWillSoonGetThere` and `TestAFillWhoseMarksEndBeforeItsStopIsRecordedAsCutShort`. The first replaces a test that demanded the stop in the past.

**Cost.** A feeder that lags by a steady few seconds takes as much longer to stop. A feeder that is not connected still has only 5 s after the stop.

**Why those 5 s stay.** A readout cannot tell a feeder that is away from one that has finished without `end`, and the released protocol lets those rely on the stop. A longer wait only moves the edge, and holds up every stop after a feeder's death. Taking the events later would mean opening an ended fill again on all readouts, since the others have let go of their parts. `TestAStopWaitsForAFeederThatIsNotConnected` shows it.
How the connection ended does not tell either: a feeder that dies with a status unread resets it, as a firewall does, and a proxy that fails closes it cleanly.

## Two more ways to the same loss

**Found by** reading: the first was a lead of the tester of the feeders.

- Marks that kept pace with the clock, but lagged by over 30 s, counted as slow, so the stop lay in their past. Only marks at under 90% of the clock's pace now do (`TestAStopWaitsForFeedersThatKeepPaceHoweverFarTheyLag`). Such a stop takes as long as the lag.
- The 5 s counted from the last mark. So a feeder that had been silent for longer, as on a link that is down, lost its backlog in the moment between two connections. They now count only while no feeder is connected (`TestAStopWaitsForAFeederThatConnectsAgainAfterASilence`).

**Later.** [A simpler rule](../a-stop-is-a-label.md) has since dealt with what was left open here.
