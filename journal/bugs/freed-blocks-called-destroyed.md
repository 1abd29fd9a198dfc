# Freed blocks were called damaged when the stores lost their decisions

After `transfer --free` and the loss of two stores, blocks showed as `damaged` and the alarm called their events lost, though the destination had everything. A verifying transfer then wrote that into its manifest.

**Found by** the tester of the readers: `freed_blocks_are_called_destroyed.py`.

**Cause.** The list of blocks made an exception for freed ones but returned before it had set their state. The counts of runs and the alarm made none.

**Fix.** An archive that is written off records whether its block was freed. Such a block keeps its state, and in place of `data_destroyed` the warning `decisions_off_site` says that only the destination has its decisions. `scrub` still fails.

**Tests.** `TestAFreedBlockStaysCompleteWhenTheStoresLoseItsDecisions`, `TestDecisionsThatADestinationHasAreNotCalledLost`.

**Cost.** None. The decisions are not copied back to the stores.
