# A stuck board passed in a backlog

**Found by** the tester of decisions and flags and by the tester of the record, at `52283076`. A board stood still for 8 s while the readouts spilled, and `lumi --good` listed all eight blocks.

**Cause.** A farm node took at most one event from a slice, and paced itself by its own clock. A backlog is built quickly and in large slices, so a block got a few samples where the rule needs about 30. Control took a block with any sample for checked.

**Fix.** A node takes one sample from every 25 ms of beam time, however fast it builds. [The design](../good-only-on-evidence.md) has the reasons.

**Tests.** `TestABoardThatSticksInABacklogSpoilsItsBlocksAndNoOthers` pauses a real farm while a board sticks. Without the fix it listed all 22 blocks as good. `TestABacklogThatIsBuiltAtOnceIsSampledLikeLiveBeam` does the same in made-up time, also in two steps.

**Cost.** A backlog's sampling now grows with its length, by about 2 ms of one core for each second of beam on each node that builds a part of that second.
