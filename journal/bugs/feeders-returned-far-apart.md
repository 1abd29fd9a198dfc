# Feeders that returned 50 s apart left every event incomplete

A stop had given up on all feeders. One returned, and the other two 50 s later. All 1,614 events that they sent again ended incomplete, and so did the fill's tail.

**Found by** [the tester of the wait for feeders](../checks/block-flags-and-feeders.md#waiting-for-feeders).

The dispatcher waited 30 s after the first feeder's return, and then built without the others. The ledger still held those verdicts back, but in vain: the events had been released, so the first feeder had dropped its part.

| Option | Outcome |
|---|---|
| A longer limit | Rejected. No time is long enough after a power cut, and the wait holds up nothing, since the run has ended |
| Build after 30 s, hold the verdicts back, and withhold the release | Not built. Every other part takes a durable result for a release, which is how [an old release came back](an-old-release-came-back.md). The tail's verdicts would have to be held too |
| Leave the events in the readouts until the feeders are back, the next fill starts, or an operator gives up on them | Chosen, in `stragglers.go`. The operator's word is a mask, `node absent` or `run stop --force`. The last sets the fill's old field `forced`, so no format is new |

The limit existed twice, and the second applied only to readouts with no spill. Once one readout's feeders have returned to an ended fill, both apply only after the operator's word. A readout that runs out of room still ends the wait.

The first version lifted the limit for every ended fill. The simulation's script `a-released-result-stays-dead-time` then never finished: the boards stayed off, and a readout that had been cut off came back with events of its own. Such events keep the limit, which is a known issue.

On real processes, the tester's case now ends with all 1,587 events whole, and the tail's 181 too. With `run stop --force` in place of the other feeders, both were built as incomplete within 11 s. On a site at version 2 no verdict was held back. The first feeder returned there to a readout of `e605018`, which does not say that it had given up, so the tail kept the old limit.

The cost falls on a site with no spill whose other feeders never return. If the next fill starts with no word from an operator, it needs the memory, and the waiting events become dead time. They used to be incomplete by then. The critical alarm `readout_awaited` stands meanwhile, and advises the mask.

With no spill, a stop that one feeder has reached still waits only 30 s for the others. That wait does hold up the stop, so an unattended site relies on its limit. [Both cases have since been fixed](../giving-up-together.md), and so have the limit for an absent readout's events and the last case below.

## Dead time that was freed too early

The readouts give up on their feeders before the ledger hears of the fill's end. A block of pure dead time could close in between, and `transfer --follow --free` could seal it.

The first idea was to have `AwaitsResults` say yes while no readout is fed. But a closed block would then begin to await results, if only for a new leader's first heartbeat, and transfers take a block that awaits none as settled. So dead time now stays an offer until the fill's end, as incomplete verdicts already did, and the block does not close before `AwaitsResults` can answer.

Dead time that was recorded before the readouts restarted is not covered. Its block may have been freed by then.
