# Units did not start again after an entry was taken out of the site file

Every later machine's `kestrel-farm@N` failed at its next start, so a reboot could leave the whole farm down. So did a store's unit, once its machine was replaced.

**Found by** the testers of the operator's tools, with `operator4/units_after_a_shorter_file.py`.

**Cause.** `--index` was the place in the file, which shifts, while a unit keeps its name.

**Fix.** If that place is not on this machine, the node takes one of the machine's own entries. It chooses by the remainder, so consecutive units get one each. Control already corrects the numbers.

**Test.** `TestAMachinesUnitsGetOneEntryEachAfterTheFileHasChanged`.

**Cost.** A mistyped index starts a node of that machine, where it used to fail.
