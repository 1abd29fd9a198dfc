# A block past the stop closed as dead time, and opened again

A readout had taken IDs past the others' end. Some of those had results or blocks when the run was finished, so the rest became dead time. The readout then supplied them, and a closed block changed.

**Found by** the simulation, in seeds 900014093, 900022588 and four more.

**Cause.** The run waited for such a readout only for 5 s after it had last said that it held the fill, and not at all if it had not yet said so.

**Fix.** While some ID past the readouts' end lacks a result, the run does not finish until every readout that has a say has told control that it knows of the end and holds nothing more. The stores are then asked again. Heartbeats name the last fill that a readout knows to have ended.

**Test.** `TestAGapPastTheReadoutsEndWaitsForTheReadoutThatMayHoldIt`. The simulation's excuse for such blocks is gone.

**Cost.** With such a gap, a readout that stays away keeps the run from finishing until it is masked or recorded as absent. The next run can start meanwhile. A run with no gap waits for nothing new.

**What did not work.** Always waiting 5 s only shortened the window. Waiting only for readouts that control hears missed the one that matters. Looking only at the results missed seed 900014093, where a short-lived dispatcher had reported the blocks and built none of them.

**A builder can hold such IDs too**, for as long as it is paused or the stores are full, and no wait covers that. The simulation showed it in seed 1100401942 of `71cb2be`.
That is [fixed too](a-late-attempt-opens-a-final-block.md).
