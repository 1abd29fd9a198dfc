# `node absent` was accepted for a readout that was taking events

One mistyped name made every event incomplete at once. For a store that is up it was refused.

**Found by** the second tester of the readers.

**Cause.** Control checked only that some readout would be left.

**Fix.** Under beam, control awaits two heartbeats of the readout, and refuses if it took events between them. It accepts as before if an alarm blames the readout, its boards are all masked, or the run is stopping.

**Tests.** `TestAReadoutThatIsTakingEventsCannotBeRecordedAbsent`.

**Cost.** For a readout that has just died, the command waits up to 1.25 s, or 3 s on the largest sites.

**A wrong guess.** Going by the last heartbeat, as for a store, would refuse an operator who has just stopped the readout.
