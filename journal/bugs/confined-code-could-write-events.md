# Confined code could map the events for writing

A Go algorithm opened its worker's descriptor of the events again through `/proc/self/fd`, and got a shared, writable mapping.

**Found by** the tester who followed up leads.

**Cause.** Only the descriptor's mode kept the memory read-only, and Landlock does not cover memory files.

**Fix.** The node seals the memory with `F_SEAL_FUTURE_WRITE` once it has mapped it. Closing the descriptor in the worker would not have covered stored releases, which have their side compiled in.

**Test.** `TestADescriptorOfTheEventsCannotWriteThemEvenIfItIsOpenedAgain`.

**Cost.** None.
