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

## Why some events stayed incomplete

An event that only some readouts had spilled needs a verdict before the run can end. Nobody knows then whether the feeders will return.

| Option | Outcome |
|---|---|
| The stop waits | Rejected. After a power cut the boards often stay off, and a plain `run stop` has always ended such a run |
| Record it as dead time, which a result can still fill | Rejected. If the feeders never return, that throws away the fragments that survived, and a protected line's event never reaches quarantine |
| Build it from the boards that there are, and again if the feeders return | Chosen at first, and known as G3. A decision never changes, so the whole result could only be kept. A kept result is in no stream and is never transferred, so most users lost these events |
| Hold the incomplete verdict back on two racks, as the ledger does [for blocks in doubt](../../internal/control/ledger/custody/deferred.go) | Chosen. A second reader found it. It throws nothing away. It delays the events' quarantine and the freeing of their blocks until the wait ends |

### The held verdict

The code is in [`unfed.go`](../../internal/control/ledger/custody/unfed.go). The difficulty is the order of events. Each readout gives up by its own timer, so the incomplete verdicts can reach the ledger seconds before the report of the fill's end says which IDs the feeders are asked for. We reasoned through these ways to bridge that time, and built the last:

| The verdict waits while | Outcome |
|---|---|
| A dispatcher reports that a readout has given up | The report races with the stores' offers, and loses if control was away |
| The fill is stopping | It misses a fill that its feeders ended by themselves, which has no stop |
| The marks stand still | A readout that gives up jumps to its furthest mark, which looks like beam |
| No readout says in its heartbeat that it is fed | Chosen. A readout waits for 30 s before it gives up, so the ledger knows long before. A new leader has heard nothing, and waits for one heartbeat |

Until the end the verdict stays an offer, so its block does not close twice if the feeders return in time. From the end on it is deferred, so the run ends, the block closes as damaged and `transfer` finishes.

The wait ends when no readout holds the fill, and the stores have then offered all that they hold. The start of the next fill would be too early by itself, since events that the feeders had just sent again are built only after that fill. `run stop --force` and `block close` end the wait too.

In the simulation, all 12 seeds left incomplete events before, and none does now. A sound site pays one number in each readout's heartbeat.
