# `under_replicated` ended while copies were still missing

After control had stood still for a few seconds, the alarm vanished although repair was not done, and the loss of a second rack then destroyed saved events.

**Found by** a run at a load average of 400, whose cause [was not established](../mirroring-the-ledger.md). It has now been shown on running processes:
wipe one rack, pause control for 6 s, and wipe a second as soon as `status` lacks the alarm. That lost 96 of 228 saved events. Whether the first loss went this way cannot be known.

**Cause.** On waking, the ledger takes its own absence for the stores' silence, so the monitor held back the alarms about copies for some seconds, those already raised included. A change of leader did the same.
Reading for it gave two more ways, shown only in unit tests. A result written before a store died could be committed after the all-clear, if that store had not restarted.
And the alarm could end for one store of a lost rack before its neighbours had been missed.

**Fix.** While control wakes, such an alarm may not begin, but one that was raised goes on. A commit is refused if one of its stores has fallen silent since the lease began.
The all-clear waits until every store has been heard since the last loss, or counts as silent.

**Tests.** `TestControlsAbsenceIsNoAllClear`, `TestAResultWhoseStoreHasFallenSilentBeforeItsCommitIsMadeAgain` and `TestTheAllClearWaitsForTheRestOfALostRack`.

**Cost.** A task may be done again when a store dies.
