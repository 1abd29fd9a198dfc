# Units did not start again after an entry was taken out of the site file

Every later machine's `kestrel-farm@N` failed at its next start, so a reboot could leave the whole farm down. So did a store's unit, once its machine was replaced.

**Found by** the testers of the operator's tools, with `operator4/units_after_a_shorter_file.py`.

**Cause.** `--index` was the place in the file, which shifts, while a unit keeps its name.

**Fix.** If that place is not on this machine, the node takes one of the machine's own entries. It chooses by the remainder, so consecutive units get one each. Control already corrects the numbers.

**What failed.** A unit that restarted beside a neighbour from before the edit chose that one's port, as the tester of the fix showed (`fixes7/unit_restarts_after_a_shorter_file.py`). It now takes a free entry of its host.
That tester also found an older slip: at an upgrade, a store with an empty disk took the folder of a neighbour that had not started yet (`upgrade_gives_a_store_its_neighbours_disk.py`). It now leaves a folder whose number is a neighbour's place.

**Tests.** `thismachine_test.go`, `TestAnEmptyDiskAtAnUpgradeLeavesItsNeighbourItsFolder`.

**Cost.** A mistyped or repeated index starts a node of that machine, where it used to fail.
