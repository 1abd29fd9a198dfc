# A stuck board passed when it was fetched last

**Found by** the tester of the good list, at `80f17e2e`. A slow readout's boards were fetched last, and the beam came in trains of 40 ms. One of those boards stood still for 10 s, and its blocks were good.

**Cause.** A step of beam counted as watched if any of its samples had every board. But a sample is evidence only once it is compared, and these were too far apart for that. Landmarks, which are fetched whole to fill that need, lay on a grid of times that the trains never crossed.

**Fix.** A step is watched only if each board changed in it, or was compared often enough to be judged. Landmarks are spaced by ID, at the beam's mean rate, so that a sound site in trains has that evidence. [The design](../good-only-on-evidence.md#comparisons-not-samples) has the reasons.

**Tests.** `TestSamplesVouchOnlyForTheBoardsThatTheyCompare`, `TestTrainsHaveAsManyLandmarksAsAnEvenBeam`, and the case "trains in two steps" of `TestAStuckBoardIsFlaggedHoweverTheFarmGetsTheBeam`.

**Cost.** A site has 10 to 15 landmarks a second, where it had ten. For about a second after a pause in the beam, a slice can have 12.
