# A stop took a loss out of the banner

**Found by** the tester of the control room (row Z5).

**Cause.** Until a dead readout returns, its loss is only an estimate. The banner had that from `readout_overflowing`, which rightly ends at the stop, since nothing more is lost. The estimate itself was dropped 3 s after the alarm, on the assumption that the true count had come.

**Fix.** The estimate stands for as long as that readout holds up the stop, and the headline gives it.

**Test.** `TestAStopDuringAReadoutsOutageKeepsTheLossInTheBanner`. On real processes the headline was "Stopping, waits for readout-1". It now adds about 3,116 lost events, and the true count was 3,623.

**Cost.** None was found.
