# A stuck board passed on a wide farm

**Found by** the tester of the record, at `52283076`. With 64 farm nodes and ten events a second, a board stood still for 7 s, and all seven blocks were good.

**Cause.** Each node compared an event with its own previous sample, which was over 6 s old. Every node's first sample in the standstill therefore counted as a change.

**Fix.** A node compares only events that lie within 250 ms of beam. Otherwise it takes two events of one slice, or sends control the payloads' checksums, which control compares in the beam's order. A block in which a busy board never changed stays unchecked even if its events are too few to call the board stuck. [The design](../good-only-on-evidence.md) has the reasons.

**Tests.** `TestAStuckBoardIsFlaggedHoweverTheFarmGetsTheBeam` and `TestABlockInWhichABusyBoardNeverChangedIsNotGoodInTheThinnestBeam`.

**Cost.** A record with checksums has four bytes for each board. The alarm `board_stuck` still uses each node's own comparisons, so on such a site it can miss a standstill that the flags and the history have.
