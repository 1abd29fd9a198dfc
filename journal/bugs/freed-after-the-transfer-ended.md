# Blocks were freed after `transfer --free` had ended

For 30 s after the command was interrupted or had failed, control still freed its blocks, to a folder that the operator might have removed.

**Found by** the tester of the readers: 40 blocks were freed, and none of 400 saved events could be read.

**Cause.** A replacement archive outlived its request, and the ledger's tick swapped it in.

**Fix.** Only a `Free` call that names the block swaps it. A replacement that nobody asks for is deleted as a leftover.

**Test.** `TestNoBlockIsFreedOnceItsCallerHasGone`.

**Cost.** Up to one more poll for each batch.
