# A starved farm blamed a sound readout

With every farm node slowed 200 times, the alarms sometimes moved from the farm to one readout, or that readout was fetched last. `TestTheCrewSeesEachFault/short_farm` failed 4 of 20 runs on a busy machine.

**Found by** the full CI.

**Cause.** A builder timed its waits for readouts by the wall clock. If it was stopped after reading two readouts' pieces, its whole pause was charged to the third, whose piece lay unread in the socket.

**Fix.** Those waits are timed by a clock that stops while the process does not run (`pace.Standstill`).

**Test.** `TestABuildersOwnPauseIsNoWaitForAReadout`. The system test then passed 30 of 30 runs.

**Cost.** A builder wakes every 10 ms while it fetches. The effect on its speed was not measured.
