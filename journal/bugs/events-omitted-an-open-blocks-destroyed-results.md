# `events` left out the destroyed results of an open block

Two racks lost their disks while a block was partly judged. `events` then omitted 49 of the 72 saved events that it had listed, and reported success. `decisions` called those events `in_flight`.

**Cause.** A block's record tells of destroyed results in two fields, one for closed blocks and one for open ones. Sixteen places looked at those fields for themselves, and only `export --parked` knew of the second. Control also left the second out unless a reader asked for the block's sources, and never told of a kept result that was destroyed.

**Fix.** `Block.Lacks` is the one answer to whether a block is whole, and every reader asks it. Control always sets what it needs. `events`, `replay`, `export --kept` and `audit` fail. `blocks`, `decisions`, `lumi` and `export` describe the loss, as they did for closed blocks, so they keep their exit codes.

**Tests.** `TestEveryReaderTellsOfAnOpenBlocksDestroyedResults` and `TestDestroyedKeptResultsAreNotLeftOutSilently`.
