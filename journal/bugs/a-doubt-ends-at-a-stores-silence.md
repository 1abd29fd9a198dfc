# A doubt ended where a store fell silent, although the farm went on writing to it

If control could not hear stores in two racks and they were written off, a verdict that lacked boards could count in place of a whole result that only they had.

**Found by** the tester of the ledger's fixes, by reading.

**Cause.** A written-off store was taken to hold nothing from after its silence, so later blocks were not put in doubt.

**Fix.** The doubt reaches to the last time that a farm node wrote to the store, or may have (`noteLoss` in `doubt.go`).

**Test.** `TestADoubtReachesAsFarAsTheWritesToAStoreThatIsWrittenOff`. It was not tried on real processes.

**Cost.** While a farm node is silent too, it counts as writing to every silent store. More blocks are then in doubt after write-offs in two racks.
