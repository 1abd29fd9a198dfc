# A mostly dead detector was good

**Found by** the tester of decisions and flags, at `52283076`. Nine of twelve boards sent only zeros from a site's first event, and all 40 blocks were good, with no alarm. Three dead boards were flagged.

**Cause.** A board that had never changed was judged by the others, and only if most of those had changed. Otherwise nothing objected.

**Fix.** A board that has never changed holds its blocks back, and is flagged after 10 to 30 s or at the fill's end. If it wakes earlier and proves busy, its first blocks are flagged then. So that quiet boards do not suffer, farm nodes search whole slices for a first hit of each. The alarm no longer needs a majority, but waits thirty times as long without one. [The design](../good-only-on-evidence.md) has the reasons.

**Tests.** `TestBoardsThatAreDeadFromTheStartAreNeverGoodHoweverMany` and `TestQuietBoardsAreSoonSeenLiveInAFirstFill`. The test of a sound sparse detector had two boards without a single hit, and wanted their blocks good. That is this bug, so it lost those two boards.

**Cost.** An unmasked board that never has a hit now spoils the good list in a sparse detector too, as the manual always said. With 100 such boards the search takes 3 ms of one core for each second of beam.
