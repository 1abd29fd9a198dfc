# `scrub` and `node retire` never ended

Both waited for ever on a store whose disk refused writes, and `scrub` also on a file that had vanished from every store.

**Found by** the testers of the stores and of the operator's tools.

**Cause.** A store that cannot write cannot seal its open segments, so its round never ends, and the sweep waited for every live store. Only a bad checksum counted as beyond repair, and a missing file looked like a store that had not answered.

**Fix.** A store that refuses writes and is 5 s late with its round counts as silent for sweeps: the other racks' copies are enough, unless one of those may be lost too, and then it is named as awaited.
It does not report its open parcels as lost, since it may yet seal them. A mending store reads a missing file as zeros, which is damage.
For every other cause, both commands fail with the obstacle once repair has stood still for 50 s.

**Tests.** `TestAStoreThatCannotSealHoldsUpNoScrubAndIsRetired`, `TestAStoreThatCannotSealIsAwaitedIfItMayHaveALastCopy`, `TestASegmentWhoseFilesHaveAllVanishedIsUnmendable` and `TestAWaitForRepairEndsOnlyOnceThatHasStoppedAdvancing`.

**Cost.** A script that relied on `scrub` waiting for a rack to return must repeat it.
