# A drain beside a dead rack took the all-clear away for good

With one of three racks dead, a second was drained and rebooted. From then on `scrub` failed, and the dead rack was not written off.

**Found by** the tester of the disks.

**Cause.** A volume waits without a deadline for a drained store. That wait ended only when all its holders were back, and the dead rack was one of them.

**Fix.** The wait ends once no holder is expected any more. The volume is unfiled if some are still missing.

**Test.** `TestADrainBesideADeadRackEndsWithTheAllClear`.

**Cost.** Such volumes are filed once more.
