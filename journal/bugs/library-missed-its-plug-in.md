# A library could not open the plug-in beside it

`release put` refused a folder whose layout worked outside Kestrel.

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** The folder's own libraries were loaded from their duplicates in `.libraries`, which moved their `$ORIGIN`. The loader's `--library-path` also replaced `LD_LIBRARY_PATH`.

**Fix.** Sealing records the folders from which the programs load their own libraries, in `.libraries/search-path`. The manifest's `LD_LIBRARY_PATH` follows those. The path is not worked out at run time, since a stored release would then behave differently under the same hash.

**Test.** `TestALibraryFindsThePlugInBesideIt`.

**Cost.** An unchanged folder gets a new hash when it is stored again. A node of `b2c413b` ignores the new file.

## That path hid a patched plug-in

**Found by** the tester of the clients. A program searched `patch:lib`, and both folders had its plug-in. The farm opened the one in `lib`, and rejected 150 of 198 protected events.

**Cause.** `lib` was on the sealed path, which came before the manifest's and outranks a program's own run path.

**Fix.** The manifest's path comes first, as it would outside Kestrel. A folder stays off the sealed path if a run path leads to another version of one of its plug-ins. If a linked library in it uses `$ORIGIN`, the release is refused instead.

**Test.** `TestAPlugInComesFromThePatchThatIsSearchedFirst`.

**Cost.** That refusal. Releases that `b2c413b` stored have no sealed path, and run as before.

**What the first form missed.** Absolute run paths, the author's own `LD_LIBRARY_PATH`, and plug-ins without `.so` (the tester of the fix, by reading). The farm cannot follow the first two, so a second version there is refused.

Putting the manifest's path first also let it replace a linked library, which a node of `b2c413b` would not follow (the same tester). Such a release is refused: `TestTheManifestsPathMayNotReplaceALinkedLibrary`.

**A run path that leaves the folder.** The tester of the fix found that `$ORIGIN/../patch` counted as a place that the farm would search, and 100 of 139 events were rejected. Such a folder is now refused too. The new case of the test failed without that, and the tester's script was not rerun.

**A refusal too many.** A tester noted that a sound folder was refused if an older version of its plug-in lay later on the author's `LD_LIBRARY_PATH`, where the loader never looks. Only the first version on that path now counts. `TestAPlugInComesFromThePatchThatIsSearchedFirst` has both orders, and one of them failed without the fix.
