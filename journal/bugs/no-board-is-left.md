# A mask and an absence together left no board

With one of two readouts wholly masked, `node absent` was accepted for the other, and every event was lost. The other order did the same.

**Found by** the simulation, in seeds 810005709 and 810026446.

**Cause.** Each command guarded only its own kind: the last readout that is present, and the last board that is not masked.

**Fix.** Both refuse to leave no present readout with an unmasked board, and name the command that makes room.

**Test.** `TestMasksAndAbsencesTogetherLeaveSomeBoard`.

**Cost.** To give up on such a readout, the crew must first unmask a board of another.
