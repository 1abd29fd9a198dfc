# A repaired readout restarted a finished fill

A spare replaced a readout in fill 1, and the fill ended. The repaired machine was then started on its own disk, and the TCP feeder was pointed at it, as the manual says. The feeder was welcomed to fill 1 with no stop, and a late run recorded thousands of `incomplete` events that never happened.

**Found by** the tester of the clients.

**Cause.** Control refuses a former holder, so that gets no orders and no call. After a quarter of the buffer's time it went by its disk, as it must when control is down.

**Fix.** A process that control has refused takes no marks, and welcomes no feeder, until it has had orders or another node's call (`TurnedAway`).

**Test.** `TestAReadoutThatControlTurnsAwayOffersNoFillFromItsDisk` fails without the fix, and has the opposite case of control being down. In 5 runs of 5 the tester's script then recorded no false loss.

**Wrong guess.** We first let any dispatcher's call end the wait. But the first call only shows that there are newer orders, and does not bring them.

**Cost.** None.

**What remained.** Once it has the orders, the readout holds the old fill until control has said where that ended, like any readout that missed a stop. For about 0.3 s a feeder can be welcomed to it, and is then stopped at the next boundary. That happened in 4 of those runs, and the script counts it as a failure.

Such a process now offers a finished fill only once control has listed it as late. `TestARepairedReadoutOffersAFinishedFillOnlyIfControlAsksForIt` failed before. This second fix was not tried on real processes.
