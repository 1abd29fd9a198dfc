# The history said that a menu began in a block that the old one decided

**Found by** the tester of the releases. Two switches were given before the beam, for blocks 0 and 1, and both came five blocks late. The history said that the first had begun at block 1.

**Cause.** A switch for block 0 takes the fill's first menu back. A block of that menu then matched no change that was due, and so counted as lacking only the last one.

**Fix.** A block of a menu that was taken back lacks every change after it.

**Test.** `TestABlockOfAMenuThatWasTakenBackLacksEveryLaterChange`.

**Cost.** None. A menu that the next one overtakes is listed at the same block as that one.
