# The store that was to stay did not get its machine's port

A machine's first store was retired, and `nodes` lowered. With two such machines no saved event could be read.

**Found by** the fourth tester of the operator's tools, in two ways that an [earlier fix](a-store-starts-empty-beside-its-machines-data.md) left.

**Causes.** `kestrel store --index 1` looked for its number only at listed ports, and then took place 1, which was another machine's (`unit_of_the_store_that_stays.py`).
And a retired store with a read-only disk still had its segments, so it kept the port (`retired_store_keeps_the_port.py`).

**Fix.** `--index` also finds the listed port that the store would take. Control tells a retired store when nothing on its disk is needed. If one neighbour with segments has lost its port, the process then starts again as that store.

**Tests.** `TestTheStoreThatStaysIsStartedByItsOwnNumber`, `TestARetiredStoreThatKeepsItsSegmentsGivesItsPortToItsNeighbour`, `TestARetiredStoreIsToldWhenItCanBeSwitchedOff`.

**Cost.** One more field in a store's orders.

**Not covered.** A store that was written off keeps its port until its folder is moved away, since it may yet be taken back.
