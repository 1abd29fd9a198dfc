# A folder had two writers where `flock` holds on one machine only

Two exports through two mounts of one folder both succeeded, and 574 of 689 events were there twice.

**Found by** the tester of the kernel's and other systems' behaviour.

**Cause.** The lock trusted `flock` alone, and an export did not check its lock before it wrote a table.

**Fix.** A writer that finds another's name in the lock asks it through the file, as in a bucket, and is refused if that one answers. A holder checks that the file still has its name, also before each table.

**Test.** `TestAFolderHasOneWriterWhereFlockHoldsOnOneMachineOnly` and `TestAMakerTakesColumnsThatAMenuLacksAndStopsWithoutItsLock`. No real cluster file system was tried.

**Cost.** A holder reads its lock about once a second. A command waits 5 s after a writer has died on another machine.
