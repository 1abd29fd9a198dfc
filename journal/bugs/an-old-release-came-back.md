# Returning feeders did not fill the dead time at a run's end

Readouts restarted, and a stop ended the fill before their feeders returned. The feeders still had the events that had died with the readouts, but about 1,150 of 2,650 stayed lost.

**Found by** [the second tester of stops](../checks/stops-and-clocks.md#open). The simulation had missed it, because its feeders returned long after the builders had forgotten their results.

Those IDs are built without their fragments and released, so that the run can end. The readouts then take the release back. Everything else treats a release as final and passes it on, so one old copy undid that on the whole site.

| Cause | Fix | Seeds of 12 that failed before |
|---|---|---|
| Builders handed their recent results to the session that builds the late fill, which released them again. This was the tester's case | That session adopts no attempt at those IDs | 7 |
| Readouts that had reached the stop did not record what they lacked | They record it whenever they give up on their feeders | 11 |
| Only the IDs that every readout lacked were asked for again. Spills never end at the same event, so most such faults left a few others | Those that any readout lacked are asked for | 12 |
| By reading: a dispatcher or a builder that was paused, or a readout that has just restarted, can bring the old release | Readouts leave those IDs out of any release that can date from before the end | Three package tests |

A fill that its feeders had ended by themselves has no stop. It gets one when it is opened again, or a new driver would feed it for ever.

If the readouts restarted again while the feeders were sending, the tail could hang. A new process opened the fill again although its feeders had just brought it to the stop, and they did not end it twice. We saw that once on real processes, and then in 1 seed of 48. Such a fill now stays ended.

The simulation's tests are in `refed_test.go`.

## Why some events stay incomplete

An event that only some readouts had spilled needs a verdict before the run can end. Nobody knows then whether the feeders will return.

| Option | Outcome |
|---|---|
| The stop waits | Rejected. After a power cut the boards often stay off, and a plain `run stop` has always ended such a run |
| Record it as dead time, which a result can still fill | Rejected. If the feeders never return, that throws away the fragments that survived, and a protected line's event never reaches quarantine |
| Build it from the boards that there are, and again if the feeders return | Chosen. A decision never changes, so the whole result is kept and can be exported. No data is lost either way |
| Hold the incomplete verdict back on two racks, as the ledger does [for blocks in doubt](../../internal/control/ledger/deferred.go), and let it count when the next fill starts | Not built. A second reader found it. It throws nothing away and costs a sound site nothing, so this is a known issue and no limit |

A kept result is in no stream and is never transferred, so the chosen design does lose these events for most users. The held verdict would delay their quarantine and the closing of their blocks until the wait for the feeders ends.
