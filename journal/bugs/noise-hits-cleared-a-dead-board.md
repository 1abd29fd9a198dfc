# A few noise hits put a dead board back on the good list

**Found by** the tester of the clients, as a regression: `52283076` passed the same script. A board died at 8 s and was flagged. It had four noise hits by 20 s, and none after. `lumi --good` listed blocks 15 to 59, while `board_stuck` still named the board.

**Cause.** The first change of a stuck board cut the weight of its usual rate to three hits, so that a noisy board that had been repaired would soon be learnt afresh. The next noise hit then added its whole gap, and a board with a hit in every event was learnt as one with a hit in 5,000.

**Fix.** The weight is cut only once the board has shown 25 hits since it stuck. Until then every gap is judged by the old rate.

We did not hold the board to its old rate for good. By counts alone, a busy board that has died and has a steady trickle of noise is a noisy board that has been repaired, and that one must get its good list back. After 25 hits a trickle therefore still passes, and the manual says so.

**Tests.** `TestAFewNoiseHitsDoNotMakeADeadBoardAQuietOne` failed without the fix. `TestABoardThatComesBackQuieterIsLearntAfresh` holds the other side.

**Cost.** A board that comes back with a fiftieth of its hits is flagged for 15 blocks in that test, where it was flagged for 3.
