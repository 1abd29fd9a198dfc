# A spare that stood by took the place of a sound readout

A readout that was back within a quarter of `readout_buffer` had lost its place, and about 700 events were `incomplete`. One that only control could not reach lost it too, which cost over 47,000. Ten of eleven short cuts of control itself moved places to spares and back.

**Found by** the tester of the live path.

**Cause.** A holder counted as gone once control had had no heartbeat from it for 1.25 s.

**Fix.** A spare that has stood by now waits for half of `readout_buffer` and a heartbeat. That time counts only while control hears the spare with no break. During a fill, the dispatcher must also be waiting for the readout, or building without it. Between fills, a farm node's connection to the readout keeps its place for up to 20 s.

**Test.** `TestASpareThatStandsByLeavesASoundReadoutItsPlace`.

**Cost.** With a `readout_buffer` over 2 s, such a spare takes over later. A spare that is started after the holder has died takes over as soon as before. Builders still cannot fetch from a former holder, so one that returns after its time loses what only it had.

**Still open.** With the fix, one of seven cuts of control still moved a place, with no event lost. The cause is not known. The spare may have reached control over 5 s before the holder and the dispatcher did.
