# A stepped clock moved a fill's beam time at the next restart

After the clocks were set, a new leader or dispatcher put commands that far ahead, and a restarted readout never spilled by age.

**Found by** the tester of clients' records, with steps of ten minutes.

**Cause.** Each process dates a fill by the wall clock when it takes it up.

**Fix.** Readouts tell the dispatcher their beam time, and it tells them and control. A process takes another's if that differs and is nearer to the boards' marks.

**Test.** `TestADispatcherWhoseClockWasSteppedTakesTheBeamTimeFromTheReadouts`, `TestALeaderWhoseClockWasSteppedTakesTheBeamTimeFromTheDispatcher` and `TestEventsAreSpilledByTheirTrueAgeOnceTheClockIsSet`.

**Cost.** Calls and reports have one more number.

**What did not work.** I first let two readings that agreed set the clock. In the simulation, reports that had been held up alike set the leader's clock back, and commands began in the past. It now takes five in quick succession.

## Small steps, and steps back while feeders lag

**Found by** the second tester of clients' records, by reading. A step under the slack of 2 or 3 s stayed, and moved stops, menus and masks by as much. While feeders lagged, a clock that had been set back was the one nearer to the marks, so it spread, and a stop cut off events.

**Cause.** The marks cannot say whose clock is right.

**Fix.** Each reading says how long ago a wall clock was read for it. One that goes back to the fill's start outranks a later one, is followed to 0.1 s beyond the message's delay, and is handed on, so it outlives every process that had it. The marks decide only where no reading outranks the other, as when a machine boots with a wrong clock after a power cut.
A new leader also holds `menu switch`, `run next` and masks until a report has borne out its clock. Before, those of its first second went by the stepped one.

**Tests.** `TestAStopLandsAtItsRequestAfterAStepOfTheClock`, `TestAFillsFirstDatingOutlivesEveryProcessThatHadIt`, `TestAClockFollowsTheDatingThatGoesBackToTheFillsStart` and `TestANewLeaderPlacesNoCommandUntilItsClockIsBorneOut`. In `stop_after_a_small_step.py` the fill ended 2.0 s after the command, and now ends after 0.5 s, as with no step.

**Cost.** One more number in calls and reports (wire version 4). After an election those commands wait for one report, or for 2 s if no dispatcher runs.

**A wrong guess.** Letting the older dating always win. After a power cut, the first node to boot would then impose its clock, however wrong.

## When the dispatcher and all readouts restart

**Found by** the developer of that fix. No process that they heard had the old time, so a stop was late by the step.

**Fix.** A readout saves each fill's dating in its state file, by the kernel's clock and with the ID of the boot. Its next process on that boot takes it up, and hands it on as before.

**Test.** `TestAStopLandsAtItsRequestIfAllRestartAfterAStepOfTheClock`, which was an expected failure, and `stop_after_a_step_and_restarts.py`.

**Cost.** One more write of the state file for each fill. The key is optional, and an older file is read as before.

**Still open.** If every readout's machine reboots as well, its own clocks are gone, and a step looks just like feeders that lag by as much (`TestAStopLandsAtItsRequestIfAllRebootAfterAStepOfTheClock`).
A control leader that ran throughout still has the old time, but the dispatcher takes none from it. After a power cut nobody has it.

**What did not work.** A readout also saved how far its wall clock had been set, and took that off after a boot, with the marks deciding between its time and the dispatcher's. That put the stop right if the step outlasted the boot.
But a boot can undo a step, as when the hardware clock was never written. The readouts' time was then too low, was nearer to the marks of feeders that lagged, and a stop cut off 2,600 events (`step_is_undone_by_the_boot.py`). After the boot, a step that stayed looks just like one that was undone while the feeders lag by as much. A late stop loses nothing, so the change was undone.

## Feeders

A feeder ordered fills by their starts. After a step back, one that had missed a fill's end took the next for an older one, and ignored it. The readout ordered a ring's packets in the same way.
A higher number now makes a fill the newer. The C header and the example also took beam time from the wall clock, so any step moved their beam; they now date a fill once, as the Go package does. A driver gets this when it is compiled again.

**Tests.** `TestAFeederThatMissedAFillsEndJoinsTheNextAfterTheClocksWereSetBack`, and the check `clock` in `feeder/testdata/header.c`.

**Later.** [A simpler rule](../a-stop-is-a-label.md) has since dealt with what was left open here.
