# A silent farm got the wrong advice (U5)

**Found by** the tester of the control room. With every farm node paused, the alarm said that other farm nodes take over. The history blamed the three nodes "and 1 more".

**Cause.** `farm_silent` had one advice, whatever its severity. The fourth party was the farm as a whole, which was short of time while it caught up.

**Fix.** If no farm node answers, it says that nothing is built, and to bring them back. A list of parties leaves out a role whose own nodes it names.

**Tests.** `TestTheCrewIsToldToBringBackAFarmThatIsAllSilent` and `TestARoleIsNoFurtherPartyBesideItsOwnNodes`.

**Cost.** None.
