# A library could not open the plug-in beside it

`release put` refused a folder whose layout worked outside Kestrel.

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** The folder's own libraries were loaded from their duplicates in `.libraries`, which moved their `$ORIGIN`. The loader's `--library-path` also replaced `LD_LIBRARY_PATH`.

**Fix.** Sealing records the folders from which the programs load their own libraries, in `.libraries/search-path`. The manifest's `LD_LIBRARY_PATH` follows those. The path is not worked out at run time, since a stored release would then behave differently under the same hash.

**Test.** `TestALibraryFindsThePlugInBesideIt`.

**Cost.** An unchanged folder gets a new hash when it is stored again. A node of `b2c413b` ignores the new file.
