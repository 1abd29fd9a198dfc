# A flood of commands made a stop forgotten

A `runs/stop` was repeated with its `Kestrel-Command` header after 256 other commands that had nothing to do. The repeat stopped the next run.

**Found by** the tester of the record.

**Cause.** The ledger remembered the latest 256 commands in one list, so any program that polled with a command could push the others out.

**Fix.** Beyond those 256, the ledger keeps the latest 16 of each call that had an effect, and the latest 16 that had none. The tester's script then held, in one run.

**Test.** `TestAFloodOfOtherCommandsDoesNotMakeAStopForgotten` failed without the fix.

**Cost.** A remembered command names its call, from site version 2 on. Before that only the leader that obeyed it knows the call, so a flood together with an election can still make a command forgotten. The memory is still finite, and the manual now says how far it reaches.
