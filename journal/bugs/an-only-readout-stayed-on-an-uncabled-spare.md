# A site's only readout stayed on an uncabled spare

If its machine was away for over 30 s, the place never came back, and no beam was taken until a person moved it.

**Found by** the tester of the spares.

**Cause.** After 30 s somebody may have moved the cables, so control waited for other readouts' beam to show that the spare had none. There were no others.

**Fix.** A machine without the place welcomes no feeder, so neither machine can show its cables except by holding the place. During a fill, the two now take turns of 10 s until one has had a fragment. To give the place back once was rejected on paper, since that loses all beam if the cables were moved and nobody confirmed it.

**Test.** `TestASitesOnlyReadoutFindsTheMachineWithTheCables`. It replaces an expected failure whose ousted machine counted fragments with no fill open, which a real one never does. On real processes, a machine that returned after 39 s took the beam again within about a second.

**Cost.** Up to 10 s of beam, if it begins in the wrong machine's turn, and a line in the history for each turn. `node move` ends the turns. The place's record has a new field, from site version 4 on.
