# A move or a numbered start was tried with another run's payloads (H3)

**Found by** the tester of the record, on the first fixes of the payloads. After a change of format, `stage2 move` for the older run and `run start --number 100` were both refused for good.

**Cause.** Preparing a menu and checking a move used the payloads of the next number's first block.

**Fix.** A move is tried with the payloads that its run was parked under. Preparing falls back to the defaults, and leaves a refusal to the command itself. A field for the run in `menus/prepare` was not added, since a leader that has yet to be upgraded would not know it.

**Tests.** `TestAMoveIsTriedWithItsOwnRunsPayloads` and `TestAMenuIsPreparedAlthoughItRefusesTheComingBlocksPayloads`.

**Cost.** A start that is to be refused first sets the menu up once more.
