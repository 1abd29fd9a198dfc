# New disks in two retired stores made dead time

Two stores in different racks were retired, given new disks, taken back with `node present`, and then started. Events that lacked boards became dead time, although nothing had been lost.

**Found by** the tester of the record: `new_disks_of_retired_stores.py`.

**Cause.** `node present` forgot that a store had been emptied, so its empty disk counted as a loss.

**Fix.** A store stays emptied until it calls, and no writer is told of it before then.

**Tests.** `takenback_test.go`.

**Cost.** None found: a store that runs calls within 200 ms.
