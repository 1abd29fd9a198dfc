# `pthread_exit` crashed a release

Busy events, on which an algorithm used a second thread, went to `debug`.

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** The C library opens `libgcc_s.so.1` by itself, so `ldd` does not list it.

**Fix.** Sealing adds that library whenever it adds the C library: the folder's own, or else the one beside the C library.

**Test.** `TestAThreadCanExit`.

**Cost.** A release in C has one more library. One that is already stored must be stored again to get it.
