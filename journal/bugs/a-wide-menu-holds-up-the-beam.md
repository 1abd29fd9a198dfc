# A switch to a wide menu held up the beam

Every builder, and then every judging process, read a new menu at the same moment, with slices waiting for it.

**Found by** a developer's fill with 4,001 lines, which spilled and shed. It repeated with two farm nodes on four cores at 8,000 events/s: 707 events spilled, and the worst residence was 1,024 ms.

**Cause.** A builder read the menu on its connection's goroutine, and took no slice meanwhile. Each child then read it inside the first slice that it got.

**Fix.** A change of menu is announced about a second ahead, and that second is now used. The builder reads the menu on the side, and then has its children read it, a third at a time, while the others and the spare go on judging.

Reading it before the node tells control that it can run it, as was first proposed, would miss `menu off`, and all nodes that share control's program. Neither is asked.

**Tests.** `TestEveryChildReadsAMenuAheadOfItsEvents` and `TestABuilderGoesOnWithItsOtherMenusWhileItReadsOrRefusesOne`. In the same fill nothing spilled, and the worst residence was 546 ms. Each figure is of one run.

**Cost.** The spare child reads each menu too. The processor time is only spread, so a farm with none to spare still falls behind for a moment.
