# Replacing two long-dead disks damaged blocks

Two new disks were formatted under beam, in the places of stores that had been written off before the fill. Blocks fell into doubt, and their incomplete events became dead time.

**Found by** the tester of the disks.

**Cause.** Taking a store back made it a possible holder of the fill's results at once. Its empty disk then counted as a loss, and two losses in different racks cast a doubt.

**Fix.** A store that the site has done without stays out of the orders when it is taken back, until it has called with a disk that works. Nothing can have been sent to it before then, so it lacks nothing.

**Test.** `TestNewDisksOfLongDeadStoresCastNoDoubt`.

**Cost.** None was seen.
