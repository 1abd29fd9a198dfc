# A disk that only returned errors counted as a copy

**Problem.** A store's process outlived its disk. `store_failing` was raised within a second, but the status showed no segment short of copies for 17 to 26 s, until the background scrub came round. At 8 MiB a second, a large disk takes weeks.

**Fix.** A write that fails for another reason than room, memory or permission makes the disk *faulty*. None of its copies counts towards the two, and repair begins at once. In the same trial on a loop device, all copies were made again after 1 s.
A failed read, or the end of a faulty spell, makes the store verify all its files at the pace of an ordered scrub.

**Options that we did not build.**

- Treating the store as silent. A file system that has become read-only may hold a last copy, and repair must be able to read it.
- Discounting the whole disk after one failed read. One bad sector would then copy terabytes. A disk that is really dead fails the first write that tries to mend a file.
- Verifying while the disk is faulty. A cable that is out for a moment would make every file look damaged.

**Cost.** A disk that fails writes now and then starts a repair each time, and the surplus is trimmed afterwards.
