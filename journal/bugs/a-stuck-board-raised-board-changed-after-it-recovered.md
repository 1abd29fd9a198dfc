# A stuck board raised `board_changed` after it had recovered

**Found by** the tester of the alarms, as a regression of [the cure for a move's false alarm](a-move-raised-a-false-histogram-alarm.md). After `stage2 move`, a board was stuck for 16 s. Once it had recovered, `board_changed` named it for ten minutes. A lagging stage two raised the same alarm with no move.

**Cause.** Only the beam's watcher knew of stuck boards, and only of those that were stuck at that moment.

**Fix.** The leader notes which boards were masked or stuck as each block took beam, and stage two's counts of those blocks leave them out. A change that began in the run that is taking beam ends when its board is masked or found stuck, under a moved menu too.

**Tests.** `TestABoardThatWasStuckIsLeftOutOfThoseBlocks` and `TestAChangeUnderAMovedMenuEndsOnceItsBoardIsKnownToBeStuck`. The tester's script passes, with a move and with a lag.

**Cost.** The notes hold the latest 1,024 changes, and are not stored. So a board that was stuck under an earlier leader is still named when a backlog reaches those blocks. Its data there did change.
