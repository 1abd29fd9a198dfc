# `events` and `replay` pass over destroyed blocks

Both exited 0 when saved events had no copy left, so a script took a short list for the whole run.

**Found by** the tester of the readers (N64), after two stores in two racks had lost their disks.

**Cause.** A block's destroyed results were filed among the warnings about single copies, and replay saw an empty block.

**Fix.** Both go through all that can be read, and then name the destroyed blocks and fail. A freed block does not count, since its file has its results.
`export` and `transfer` already name such blocks, as their manual says, and were left as they are.

**Test.** `TestEventsAndReplayFailAfterABlockThatWasDestroyed`.

**Cost.** A script that reads such a run must expect exit 1, or choose blocks with `--block`.
