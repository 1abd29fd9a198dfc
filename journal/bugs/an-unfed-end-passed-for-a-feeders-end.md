# A readout that gave up on its feeder passed for one whose feeder had ended

All feeders were cut off, the readouts restarted, and the run was stopped. Each readout gives up after 30 s, by its own clock. That had two bad outcomes.

| Case | Outcome | Test, which failed before |
|---|---|---|
| Two readouts gave up just before the third | The dispatcher declared the fill abandoned, so it was not opened again for the returning feeders. Its IDs ended at 1,625 of 4,250 | `TestAFillThatReadoutsEndUnfedOneByOneStillAwaitsItsFeeders` |
| The feeders returned when only the first readout had given up | That readout refused its feeder, and the other readouts' events were `incomplete` | `TestAReadoutTakesBackAnUnfedEndIfOtherFeedersReturn` |

**Found by** the tester of the clients. The tests of [the earlier fix](feeders-that-return-after-the-stop.md) had missed both.

**Cause.** The dispatcher could not tell such a guess from a feeder's `end`.

**Fix.** A readout says when it has ended a fill unfed. Such an end abandons nothing. It does not count at all while another readout's feeders have gone further, and the readout then takes it back (`dispatch/host/unfed.go`).

**Rejected.** Waiting for any readout that is further would end the readouts one after another after a power cut, since their saved marks differ. So only fragments past a readout's saved mark show that it is fed.

**Cost.** A readout's answer may end with one more flag. If one readout outlives a power cut that its feeder does not, the stop now always waits for that feeder, a mask or `run stop --force`. It used to end by chance if all marks were within 0.1 s.
