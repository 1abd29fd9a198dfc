# Sectors over 4 KiB made a sound disk look broken

**Problem.** On XFS over 16 KiB sectors, the kernel accepts `O_DIRECT` and then refuses calls that are aligned to 4 KiB. A run of 20 s logged 209 refusals, and the alarm advised replacing the disk.

**Fix.** A file asks `statx` for the alignment, and stays with the page cache if that is over 4 KiB. Its cached pages are dropped when a scrub opens it, so the scrub still reads the disk.

Aligning to the device's own size would keep direct I/O, but the spill's records and the buffers of every reader are laid out in blocks of 4 KiB. Such disks are rare, so we did not build that, and have not measured what the cache costs on them.
