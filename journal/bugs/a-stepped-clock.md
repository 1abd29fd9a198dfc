# A stepped clock moved a fill's beam time at the next restart

After the clocks were set, a new leader or dispatcher put commands that far ahead, and a restarted readout never spilled by age.

**Found by** the tester of clients' records, with steps of ten minutes.

**Cause.** Each process dates a fill by the wall clock when it takes it up.

**Fix.** Readouts tell the dispatcher their beam time, and it tells them and control. A process takes another's if that differs and is nearer to the boards' marks.

**Test.** `TestADispatcherWhoseClockWasSteppedTakesTheBeamTimeFromTheReadouts`, `TestALeaderWhoseClockWasSteppedTakesTheBeamTimeFromTheDispatcher` and `TestEventsAreSpilledByTheirTrueAgeOnceTheClockIsSet`.

**Cost.** Calls and reports have one more number. A step of under 3 s can still delay a command by as much. If the dispatcher and most readouts all restart after a step, nobody knows the old time.

**What did not work.** I first let two readings that agreed set the clock. In the simulation, reports that had been held up alike set the leader's clock back, and commands began in the past. It now takes five in quick succession.
