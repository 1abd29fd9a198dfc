# A spare took a drained readout's place

A readout's machine was drained and rebooted between fills, while a spare without cables stood by. The spare took the place, `node resume --host` found no node, and the next fill's first 137 events were `incomplete`. A spare whose site file had another cabling took the place too, and then no fill started.

**Found by** the tester of the operator's tools.

**Cause.** Control took any long silence of the holder for its death. It checked a spare's cabling only when it refused that spare anyway.

**Fix.** A spare that has stood by gets no place while the holder is drained and no fill needs its boards. A TCP feeder still moves the place, and so does a spare that an operator starts afterwards.

**Test.** `TestASpareThatStandsByWaitsOutADrain` failed before, and has those two opposite cases. The tester's script then held 3 times of 3.

**Cost.** If a drained machine never returns, a spare that stood by needs `node move`, `node resume` or the end of the drain.

**What failed.** We also refused any spare whose cabling differs. But `TestASpareWithNoCablesGivesThePlaceBackUnderBeam` then failed in CI, because a site file that only switches off `board_program` already has another cabling. We undid that part. Such a spare still takes the place of a holder that is silent and not drained, as the expected failure `TestOpenBugASpareWithOtherCablingTakesThePlace` shows. The alarm `node_mismatch` names it beforehand.

**Since then,** [one view of the nodes](../one-view-of-the-nodes.md) has closed that gap.
