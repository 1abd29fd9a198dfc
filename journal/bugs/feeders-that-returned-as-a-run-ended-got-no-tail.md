# Feeders that returned just as a run ended got no tail

The readouts restarted while their feeders were away, and the run was stopped and cut short. The feeders came back with all their events just as `run stop` returned. About 3,000 of 4,500 events got no decision.

**Found by** the tester of the live path.

**Cause.** A readout that ends a fill without its feeders is meant to welcome none until it has opened the fill again. The call that ended the fill undid that at once, and version 1 of the protocol never looked. A fill that a feeder had joined was then never opened again.

**Fix.** The wait for reopening is a state of its own, in which neither version welcomes a feeder. A feeder that slips in as the fill ends is disconnected at the reopening, and is welcomed afresh.

**Test.** `TestAFeederThatReturnsJustAsItsFillEndsIsWelcomedOnceThatIsOpenAgain`.

**Cost.** None.
