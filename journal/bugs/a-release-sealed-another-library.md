# A release was sealed with another library than its program loads

A program was linked to `lib/libscale.so`, and last month's library lay in `lib.old/`. `release put` sealed the old one, and the farm rejected 175 of 350 protected events.

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** Every folder of the release went into `LD_LIBRARY_PATH`, in alphabetical order. That comes before the program's own search path, and came before the user's.

**Fix.** `ldd` is asked with the user's own `LD_LIBRARY_PATH`, and the release's folder is searched only for what it misses. A name that could mean two different files is refused. The command prints where it found each library.

**Test.** `TestAReleaseHasTheLibraryThatItsProgramLoadsOrIsRefused`.

**Cost.** A folder whose library differs from a namesake that the loader finds elsewhere is now refused, until `LD_LIBRARY_PATH` or the linker says which is meant. Stored releases do not change.
