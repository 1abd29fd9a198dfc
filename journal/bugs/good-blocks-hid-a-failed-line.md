# Good blocks hid a line that had failed

A line's algorithm ran out of steps on half of the events that it would select. `lumi --good --line` listed every block, and the documented yield came out as 10% for 20%.

**Found by** the tester of the clients.

**Cause.** An event in `debug` is live, and the ledger does not count failures by line.

**Fix.** With `--line`, `lumi` reads the verdicts of each block that has events in `debug`. If one of those lines failed, the block has the flaw `line_failed`, and `failed_events` counts them. Under the first rules a failure names no line, and counts against all. Without `--line`, `--good` says how many events broke an algorithm.

**Test.** `TestABlockIsNotGoodForALineThatFailedInIt`. `faults/found/clients/good_blocks_hide_a_failed_line.py` (in commit `f2fe9f4`) passes, with its control.

**Cost.** `lumi --line` needs the stores for such blocks. One failure leaves a block out, so a line that fails often needs `--allow line_failed`, and the count then bounds what its yield lacks.

**Wrong guess.** The manual first gave `failed_events` itself as the most that a yield lacks. A yield is a sum of weights, so under a `sample` or a prescale each failure stands for several events (`manual/failed_events_ignore_the_weights.py`, by the tester of the manual). The count was right. The recipe now multiplies it by the line's `effective_prescales`, and the script follows the recipe.
