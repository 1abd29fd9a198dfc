# A full destination's alarm ended at each change of turn

The disk stayed full, but `transfer_failing` ended for about 16 s whenever another mover got the turn.

**Found by** the tester of the connectors.

**Cause.** The status had only the present holder's trouble, and a mover repeats a step for 15 s before it reports an error.

**Fix.** The leader keeps a destination's last trouble until some mover makes progress there.

**Test.** `TestADestinationsTroubleStandsUntilAMoverMakesProgressThere`.

**Cost.** None.
