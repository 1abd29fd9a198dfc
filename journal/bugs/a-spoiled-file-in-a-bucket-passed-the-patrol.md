# Freeing went on beside only copies that a bucket could not read

SeaweedFS broke off every read of some spoiled files, and a mover freed another run beside them with no alarm.

**Found by** the tester of the connectors, in a trial of the first fix.

**Cause.** The patrol ignored every error but a wrong checksum, a missing file and a folder's bad sector.

**Fix.** Any failed read refuses the batch, unless the file is on tape or forbidden. A file that fails three times at the same byte, while its manifest reads well, counts as lost everywhere that files are read back.

**Test.** `TestAnOnlyCopyThatABucketKeepsBreakingOffIsALoss`.

**Cost.** A failing file is read three times. A proxy that always cuts answers at one size is reported as a loss.
