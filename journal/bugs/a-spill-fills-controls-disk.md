# A spill filled control's disk

With the farm away, spills took the last byte of a disk that they shared, and control [stepped aside](control-runs-out-of-disk-or-descriptors.md).

**Found by** the fixer of that bug, who left it as a known issue. `spill_fills_controls_disk.py` shows it on a disk of 1 GiB: after 25 s no leader answered.

**Cause.** Only `spill_bytes` bounded a spill. Stores on that disk had no room either, and only their writes can empty a spill.

**Fix.** A spill measures its disk before each write. Readouts on one disk share its room, and leave 512 MiB, twice the stores' reserve, if a store or control node may be on it. `spill_fill` is the share of what the spill can really take, so the ladder acts in time.

**Tests.** `TestTheSpillTakesOnlyWhatTheDiskCanSpare`, `TestSpillsLeaveRoomOnADiskThatTheyShare`.

**Cost.** On a shared disk dead time begins 512 MiB sooner, and with less than that free there is no spill.
