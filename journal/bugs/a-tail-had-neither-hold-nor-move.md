# A tail had neither its run's hold nor its move

**Found by** reading the code, and confirmed with the tests below. While a run was held for a mend, stage two decided its tail, and did so under the faulty menu. Nobody can name a tail before it exists.

**Cause.** Holds and moves go by run numbers, and a tail or a late run has a number of its own.

**Fix.** Such a run begins with the hold and the moves of the run before it. A later hold, resume or move of that run covers it too.

**The simulation.** Its checker demanded that a move never reach the tail ([a stop is a label](../a-stop-is-a-label.md)), because the outcome then depended on when the tail was opened. It now allows a run's move in the late runs that follow it, and nowhere else. Its shifter also resumes a drained run whose tail is still held.

**Tests.** `TestAHoldOfARunCoversItsTail` and `TestAMoveOfARunCoversItsTail`.

**Cost.** None.

## After `run next` and a quick stop

**Found by** a tester, as a lead. If the stop falls before the block at which the next run was to begin, that run stays empty, and the tail takes blocks of the run before it. The tail still inherited only from the empty run, so those blocks lost their hold and their move.

**Fix.** A tail is the sequel of every run whose blocks it takes. It is held if any of them is, and has the moves of all. The simulation's checker allows a move in just those tails.

**The opposite case.** A tail that begins just where the next run was to begin has only that run's events. `run next` carries neither a hold nor a move into the new run, so such a tail rightly lacks those of the earlier one.

**Test.** `TestATailKeepsTheHoldAndMoveOfEveryRunWhoseBlocksItTakes`. The fix has no cost.

## The run drained before its tail opened

**Found by** the tester of the clients. A run was held and stopped while its feeders were away, and drained since it had nothing parked. The feeders returned, and stage two decided the tail's 930 events.

**Cause.** A sequel inherited from the order that the status shows, which leaves out drained runs.

**Fix.** A hold that nobody has ended counts, even if its run has drained. The alarm then names the tail, and resuming either run ends the hold.

**Test.** `TestAHoldCoversATailThatOpensAfterItsRunHasDrained` also has the opposite case, in which the run was resumed. The tester's script passed 3 times of 3.

**What the fix broke.** Its tester found that a resume skipped a drained tail, whose hold then passed to a late run. A resume now covers every sequel: `TestAResumeEndsTheHoldOfADrainedTailToo`.
