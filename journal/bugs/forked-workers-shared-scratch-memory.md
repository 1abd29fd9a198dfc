# Forked workers shared the memory that a set-up had mapped as shared

On a node with three workers, 5 to 31 of 550 protected events were rejected by code that is right in one process.

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** The test for whether a process can be forked looked only at threads and open files.

**Fix.** A process is not forked if it has a shared mapping that is writable, or can be made so.

**Test.** `TestWorkersShareNoMemoryThatTheyCanWrite`.

**Cost.** Each worker of such a release is set up separately.
