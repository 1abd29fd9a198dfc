# Retiring a hung disk failed with a false cause

`store_hung` advised `node retire`. That failed after 50 s, and said that what was left was damaged, although repair had copied everything.

**Found by** the tester of the operator's tools.

**Cause.** A retirement ends only when the store has shown that it holds nothing else, which a hung disk cannot do. The command had no sentence for that.

**Fix.** The alarm advises `node absent`, which is refused if it could lose data. A retirement that such a disk holds up names the disk, and gives the same advice.

**Test.** `TestARetirementThatAHungDiskHoldsUpSaysSo`.

**Cost.** None. A retired store still raises no alarm, since it takes no data.
