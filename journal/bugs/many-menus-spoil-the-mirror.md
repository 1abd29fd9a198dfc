# Many menus spoiled every mirror

Once the stored menus passed 128 MiB, the stores wrote and acknowledged mirrors that `recover` could not read.

**Found by** the testers of the stores and of the API: after 410 calibrations of the shipped example, `scrub` passed, and `recover` brought back nothing.

**Cause.** A snapshot was cut into frames by its number of records. Only the reader had a limit in bytes.

**Fix.** Frames are cut by bytes. The reader has no limit, since a frame has a checksum and is no longer than its file, so the mirrors that `6bf5b62` wrote are read as they are. A store reads each frame back before it acknowledges it.

**Tests.** `TestAFrameOfAnySizeIsRead`, `TestAFrameThatCannotBeReadBackIsNotAcknowledged`, `TestLargeMenusDoNotMakeALargeFrameOfTheSnapshot`.

**Cost.** A store holds such an old frame in memory once, when it starts.
