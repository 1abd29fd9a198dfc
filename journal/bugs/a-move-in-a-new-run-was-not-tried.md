# A move in a run that had just begun was not tried

After `run next`, a ruinous `stage2 move` needed no `--force`, and a protected line then saved nothing.

**Found by** the tester of the manual, with `manual/move_after_run_next_is_not_tried.py`.

**Cause.** The sample came only from the run itself, although a move also holds for all that the run has yet to park. An empty sample passed.

**Fix.** While fewer than 100 of an open run's sample are selected, the fill's earlier runs add what they recorded under the same menu. An empty sample is refused without `--force`. Control gives that refusal, after any that names a better reason.

**What failed.** At first an earlier run that could not be read, as after it was freed, refused the move (the tester of the fix, by reading). It now does so only while the sample has under 100 events.

**Tests.** `TestAnEarlierRunThatCannotBeReadFailsOnlyAMoveWithTooSmallASample`, `TestTheMoveOfARunThatHasJustBegunIsTriedOnTheRunBefore`, `TestAMoveWithNoSampleIsRefused`.

**Cost.** A move needs `--force` before a fill's first event is parked, and for a backlog that is all unjudged.

**Limit.** A sample of a few events, as in a fill's first moments, can show no fall.
