# A new leader did not go by the time that it had kept

The clocks were set, every readout rebooted, and control got a new leader whose process had run throughout. After a step back of 40 s it placed a mask 10 s in the past. So it did after a step of 10 s between the fill's order and its start (W11, K15). After a step forward it let the boards go on for up to 30 s past a stop (H9, K53).

**Found by** the reviewer of [the proofs](../commands-wait-for-evidence.md), which cover none of these cases.

**Cause.** A member remembered the steps of its clock, but not whether the clock had been right when the fill began. A corrected clock shows the same step, so the memory was only allowed to delay a command, by 30 s at most.

**Fix.** Every member gets the orders in its heartbeats. If a new fill's start is just ahead by its clock, and that clock has not been set since the orders before, the member keeps the fill's time (`NoteOrders`). As leader it goes by that time, unless the marks are ahead of it. The dispatcher also takes the time from a masked or absent readout, if no other has kept it.

**Tests.** `TestALeaderThatSawTheFillOrderedPlacesCommandsByItsOwnClock`, `TestALeaderThatHasKeptTheTimeStopsTheBoardsWithTheRun` and `TestAMaskedReadoutHandsOnTheTimeIfNoOtherHasKeptIt` all failed before. The first also has the opposite case, a wrong clock that is corrected. The simulation's `beamTimeMayBeLost` no longer excuses such a leader or readout.

**On real processes** we tried the case that needs no step. The feeders lagged by 36 s, and the leader, the farm and the readouts were killed. The readouts came back with empty disks. A mask that was asked for at 46.0 s used to be placed at 42.1 s, and is now placed at 48.1 s.

**Cost.** None.

**What remains.** The leader may have missed the fill's order, for example because it has restarted. If every machine was off during the step, [no fix exists](../commands-wait-for-evidence.md#what-no-rule-can-cure). Otherwise a store, a farm node or another member may have kept the time, and the leader does not ask them. That has not been tried. `TestLimitAStepThatNoNodeSawPutsACommandInThePast` and `TestLimitAStepThatNoNodeSawLetsTheBoardsGoOnAfterAStop` are expected failures.
