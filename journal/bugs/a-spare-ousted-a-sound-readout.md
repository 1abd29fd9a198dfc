# A spare that stood by took the place of a sound readout

A readout that was back within a quarter of `readout_buffer` had lost its place, and about 700 events were `incomplete`. One that only control could not reach lost it too, which cost over 47,000. Ten of eleven short cuts of control itself moved places to spares and back.

**Found by** the tester of the live path.

**Cause.** A holder counted as gone once control had had no heartbeat from it for 1.25 s.

**Fix.** A spare that has stood by now waits for half of `readout_buffer` and a heartbeat. That time counts only while control hears the spare with no break. During a fill, the dispatcher must also be waiting for the readout, or building without it. Between fills, a farm node's connection to the readout keeps its place for up to 20 s.

**Test.** `TestASpareThatStandsByLeavesASoundReadoutItsPlace`.

**Cost.** With a `readout_buffer` over 2 s, such a spare takes over later. A spare that is started after the holder has died takes over as soon as before. Builders still cannot fetch from a former holder, so one that returns after its time loses what only it had.

## A cut of over 5 s

With that fix, one of seven cuts of control still moved places. The guess was that the spare had reached control over 5 s before the holder. That was wrong.

**Cause.** Control forgets a refused process after 5 s without a heartbeat. After a longer cut it therefore took a spare that had stood by for one that had just been started, and such a spare needed only the holder's 1.25 s of silence, which the cut supplied. A spare that was really started during a cut did the same.

**Fix.** Every process that claims a silent holder's place now needs the same evidence: silence while control was hearing others, and the word of the dispatcher or the farm. If control misses the farm too, it waits 20 s for that word. A spare's heartbeat says that it has been refused before, so it still counts as standing by after a cut.

**Test.** `TestASpareThatIsHeardFirstAfterACutOfControlGetsNoPlace`.

**Cost.** Between fills, a new spare for a machine that has vanished without closing its connections gets the place only 20 s after that machine's last heartbeat.

**A first try** counted every refused spare as standing by. One that is started within a second of the holder's death then only borrowed the place, and an older test failed.
