# A lagging stage two misled the alarms of contents

**Found by** the tester of the clients, with stage two 30 s behind the beam within one run. A change was dated some 30 s late, so a crew that flagged from there left bad blocks good. And a sound board that had been masked raised `board_changed` once stage two reached those blocks.

**Cause.** The watcher of the run that is taking beam gave all counts the beam's present block and masks.

**Fix.** A window of stage two's counts begins no later than their first block. It leaves out the boards that were masked in their blocks, from the command until 5 s after the next.

**Tests.** `TestAChangeIsDatedByItsOwnBlocksWhileStageTwoLags` and `TestABoardIsLeftOutOfTheBlocksInWhichItWasMaskedWhileStageTwoLags`. Both of the tester's scripts pass.

**Cost.** One late task of an old block makes the date early. Stage two's histograms watch an unmasked board again up to 5 s later.
