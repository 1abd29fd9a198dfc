# Feeders that came back over 30 s after a stop lost their events

**Fault.** A restarted readout with no feeder ends a stopped fill after 30 s. What a feeder on another machine still held was then in no run, and the fill was shown as 100% recorded, and exact.

| Option | Outcome |
|---|---|
| Wait without a limit, as for any feeder that is away | The simplest rule. But after a power cut the boards often stay off, and a plain `run stop` has always ended such a run |
| Hold the fill for ever | Every new driver would be welcomed to old fills beside the live one |
| **End the fill, and open it again in the readout until the next fill starts** | Built. The machinery for a readout that was fed past the stop then builds the events into the tail |

The ledger also records by how much the marks fell short of the stop. The recorded share counts that time as lost, at the fill's mean rate, and stays an estimate until the tail covers it.

**What went wrong.** At first the held fill looked to control like any other leftover. In 4 of 24 simulated schedules the stores had results past the readouts' last saved mark, and control then kept the run from finishing for as long as the readouts held the fill. A heartbeat now says that a fill is only awaited.

Seed 333 then showed a masked readout whose own saved marks lay past the end, and passed for a returned feeder's. Only events beyond the mark at which the fill was reopened count now. IDs that one readout has wait 30 s for the other readouts' feeders.

**Limit.** If other readouts carried the fill to its stop, the events have been decided as incomplete by the time the feeder returns, and decisions do not change.

**Tests.** `TestWhatFeedersBringAfterTheFillHasEndedWithoutThemIsInItsTail`, which failed on all 24 seeds before, and `TestAFillWhoseMarksEndBeforeItsStopIsRecordedAsCutShort`.
