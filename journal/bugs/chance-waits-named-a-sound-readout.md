# Chance waits named a sound readout

**Found** by a tester who narrowed the farm's ports. `headroom_low` then said that the beam needed 137% of a sound readout's speed.

**Cause.** A narrow port loses packets of any link. A load rests on the last four slices or so, and among a few machines those often wait for the same one by chance. In two steps it is mostly the machine that has the first boards.

**Fix.** Among up to eight machines, one is named only on its own evidence. Either it was waited for over twice as often as the others in about the last 32 waits for whole events, or its processor is saturated, or its links alone show a queue. Otherwise no readout is named, and while the farm is short the readouts' load stays under 100% (`planner/loads.go`).

**Tests.** `TestNarrowFarmPortsAreNotBlamedOnSoundReadouts` was an expected failure. `TestOneNarrowReadoutPortAmongAFewIsNamed` guards the other side. A first fix counted waits in two steps too. It passed in the rig, but real processes still named the first readout in 4 and 27 looks of 31 (`TestOnlyWaitsForWholeEventsSingleAMachineOut`).

**Cost.** Where all of a few readouts are equally short, alarms name the role, or say that the cause is unknown.
