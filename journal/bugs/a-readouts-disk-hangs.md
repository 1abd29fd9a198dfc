# A readout waited on its disk

A hung disk kept a run from ending, pinned released events in the ring or had a feeder's backlog given up, and a restart read the whole spill before it took the ring.

**Found by** the testers of feeders and of other systems' failures. The restart cost 16 s of beam.

**Cause.** Only a failed write excused a readout. The spill pinned its batches before it made a file. A feeder stopped counting as catching up while the disk stood still. A restart read one header for each mark.

**Fix.** A write of the state that takes 5 s counts as failed, and old runs' files are deleted in the background. Batches are copied before any call to the disk. A stall prolongs catching up. A closed spill file ends in a footer that lists its records.

**Test.** `TestAReadoutWhoseDiskHangsIsNamedAndDoesNotKeepAFillFromEnding`, and `restart_test.go` in `internal/readout/buffer`.

**Cost.** A footer takes 24 bytes for each record. Files without one are scanned as before. A run's end still needs one readout whose disk takes writes.
