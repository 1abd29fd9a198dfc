# Chance waits named a sound readout

**Found** by a tester who narrowed the farm's ports. `headroom_low` then said that the beam needed 137% of a sound readout's speed.

**Cause.** A narrow port loses packets of any link. A load rests on the last four slices or so, and among a few machines those often wait for the same one by chance. In two steps it is mostly the machine that has the first boards.

**Fix.** Among up to eight machines, one is named only on its own evidence. Either it was waited for over three times as often as the others in about the last 32 waits that count, or its processor is saturated, or its links alone show a queue. Otherwise no readout is named, and while the farm is short the readouts' load stays under 100% (`planner/loads.go`).

**Tests.** `TestNarrowFarmPortsAreNotBlamedOnSoundReadouts` was an expected failure. `TestOneNarrowReadoutPortAmongAFewIsNamed` guards the other side. A first fix counted waits in two steps too. It passed in the rig, but real processes still named the first readout in 4 and 27 looks of 31 (`TestOnlyWaitsForWholeEventsSingleAMachineOut`).

**A regression.** The tester of the limits narrowed the farm's ports for 8 s, and then readout-3's. With early prescales already on there were no whole events, so it was named in 0 of 22 looks, where the earlier program named it in 19. Waits in two steps now count too, except against a machine that has first boards (`TestAMachineWithNoFirstBoardsIsSingledOutInTwoSteps`). With so many more waits counted, a margin of two was passed by chance in 5 of the rig's 12 seeds, so it is now three, and none did. It is now named in 18 of 21 looks, and the script that first showed the bug passed 6 runs of 6.

When one narrow port recovered and two others narrowed, the first one's lower limit hid them, and they were named in 1 of 8 looks. Another short machine that is singled out is now named in its place (`TestTheLimitOfAMachineThatHasRecoveredDoesNotHideAnother`). In one run that was 7 of 12 looks, and 4 still named the machine that had recovered.

**What failed, and is still open.** A machine with first boards is still not named in that case, since narrow farm ports cause the same waits for it (`TestOpenBugTheMachineWithTheFirstBoardsIsNotNamedUnderEarlyPrescales`). The commit "Try naming a short readout whenever the farm seems to have ample room" named it in 14 of 22 looks. But the farm's estimate is low while its builders are thought to wait for a readout, and the first script blamed sound readouts again in 2 runs of 3. No name is better than a wrong one, which the earlier program gave in half of the looks at narrow farm ports.

**Cost.** Where all of a few readouts are equally short, alarms name the role, or say that the cause is unknown. After a shortage at the farm, the farm is blamed for about 4 s more.
