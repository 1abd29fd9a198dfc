# A silent farm got the wrong advice (U5)

**Found by** the tester of the control room. With every farm node paused, the alarm said that other farm nodes take over.

**Cause.** `farm_silent` had one advice, whatever its severity.

**Fix.** If no farm node answers, it says that nothing is built, and to bring them back.

**Tests.** `TestTheCrewIsToldToBringBackAFarmThatIsAllSilent`.

**Cost.** None.
