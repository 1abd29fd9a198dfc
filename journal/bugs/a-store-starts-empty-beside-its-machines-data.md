# A store started empty beside its machine's data

A machine's first store was retired, and its entry went from `nodes: 2` to `nodes: 1`. The retired store then ran on an empty folder, and its neighbour never started.

**Found by** the third tester of the operator's tools, with `retired_store_takes_neighbours_place.py`: with two such machines, 0 of 134 saved events could be read. The two other cases below came from reading the code, and are shown by unit tests only.

**Cause.** Ports follow places, and the number that last ran at a port won even if its folder was empty.

**Fix.** A folder with segments outranks one without:

- If the machine has one such folder whose port is no longer listed, that store runs at the port. With several, the start is refused and names `port`.
- A machine records which of its stores joined with `--index` (`addresses-v1/joined-*`), and a listed store does not take their folders for a neighbour's or for its own.
- A machine whose only store's address has gone to another entry refuses to start empty, and names the file to rename.

**Tests.** `TestTheStoreWithDataStaysWhenItsMachineListsFewer`, `TestAListedStoreNeverTakesTheFolderOfOneThatJoinedBesideIt`, `TestAMachineWhoseAddressHasGoneToAnotherStoreDoesNotStartEmpty`.

**Cost.** Those refusals. A wiped store takes up a folder that an unlisted neighbour has left with segments in it, so remove such folders.

A machine with several stores whose address goes to another is [a later fix](an-address-is-handed-on.md).
