# Freeing stalled after a step of the clocks

Freeing once paused for 75 s in a trial that stepped the clocks. Nothing was lost.

**Found by** a tester, as a lead. It was not reproduced, so neither cause below is proved to be that one.

**Causes,** found by reading. A mover looked only at the blocks whose beam time was old enough, counted from the run's start, so a step back hid blocks that had closed since and come of age. It also rested for twenty times as long as a fruitless look at the ledger had taken, so one look that waited for an election cost a minute.

**Fix.** If a run has more blocks than the clock allows, the mover looks at all of them. The rest follows the shorter of the last two looks.

**Tests.** `TestBlocksComeOfAgeThoughTheClocksHaveBeenSetBack` and `TestOneSlowAnswerOfControlDoesNotPutFreeingOff`.

**Cost.** None that was measured. A block that closed before a step back still waits that much longer, which errs towards keeping it.
