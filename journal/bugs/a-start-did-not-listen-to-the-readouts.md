# A start trusted old heartbeats, and succeeded before anyone had heard of it

A run that was started just after a readout had died began without that readout, and with no mask. `TestAFillStartsWithADeadReadoutThatThePolicyMayMask` failed 2 of 30 runs for that reason. And if control was killed as `run start` returned, over 5,800 of 9,500 events were dead time.

**Found by** that test, and by the tester of the live path. Earlier guesses blamed the choice of the mask. The histories of the failed runs showed a start within a second of the kill.

**Cause.** A readout counted as ready for 5 s after its last heartbeat. The command returned once the fill was recorded, but nodes hear of a fill only with their next heartbeat.

**Fix.** A start first waits for a fresh heartbeat from each readout, and one that has missed its turn is not ready. After recording the fill, it waits until most readouts say that they have the orders. The dispatcher carries those to the rest. If that takes over 6 s, the call fails with an unknown outcome, and a repeat with the same token returns the run.

**Test.** `TestNoRunStartsOnTheLastHeartbeatOfAReadoutThatHasJustDied` and `TestAStartSucceedsOnlyOnceTheReadoutsHaveHeardOfIt`.

**Cost.** A start takes up to three heartbeats longer, which is 0.75 s on a small site. Up to two of them pass after the fill is dated, so the command returns closer to the beam, and on the largest sites may return after it has begun. Control can still fail between recording a fill and telling of it, but the command then does not succeed.
