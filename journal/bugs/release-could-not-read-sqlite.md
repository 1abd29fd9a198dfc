# A release could not read its own SQLite file

A query of a file that was open only for reading failed with "access permission denied".

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** The sandbox refused the `fcntl` with which SQLite takes a reader's lock.

**Fix.** It allows record locks, and the shared `flock` that HDF5 takes.

**Test.** `TestAReleaseReachesOnlyItsOwnFiles`.

**Cost.** None.
