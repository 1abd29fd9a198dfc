# A jump of the trigger's counter kept the farm busy for hours

The skipped IDs were fetched and built one by one, so the fill could not end, and the next could not start.

**Found by** the tester of other systems' failures, with bit 30 flipped. Since `run next` stays within the fill, the next run was no longer lost, but a stop still waited.

**Cause.** Only IDs that were given up took the cheap path to dead time.

**Fix.** A readout reports a long range of which it has nothing. A slice that all needed readouts report so asks none of them, and may have 2^24 IDs.

**Test.** `TestIDsOfWhichNoReadoutHasAnythingAreDeadTimeWithoutBeingFetched`.

**Cost.** Calls carry one more range.

**What did not work.** With slices of the usual 16,384 IDs, a jump of 2^30 would still have taken ten minutes. The fill now ends 2 s after its stop.

**Still open.** If a site's only readout jumps ahead, and its counter is put right later than the next message, nothing is taken until the counter passes the wrong value. No other readout can refute the jump, and it cannot be told from one that stays, so its IDs are soon dead time in blocks that are on record. The true events would need those IDs again in later blocks, and a block's range never changes. `TestEventsAreTakenOnceACounterThatJumpedAheadIsCorrected` shows it.
