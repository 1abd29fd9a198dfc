# A damaged block that returned was never copied

A block with dead time was listed with no file while its stores were written off. They returned, and the run still counted as transferred.

**Found by** the tester of the movers.

**Cause.** A return was noticed only by the count of complete blocks.

**Fix.** The commit that takes an archive back also takes its block off the destinations' records, and renews the turn, so that no earlier report puts it back.

**Test.** `TestADamagedBlockThatReturnsIsCopiedAgain`.

**Cost.** The mover begins its attempts again when an archive returns.
