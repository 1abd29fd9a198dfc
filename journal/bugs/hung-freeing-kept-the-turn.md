# A mover that hung while freeing kept the turn

Its mount hung between fills. For 90 s nothing was freed, and there was no alarm.

**Found by** the tester of the movers.

**Cause.** Only copying counted towards being stuck.

**Fix.** A batch that makes no progress counts too, and raises `transfer_failing` after 30 s. So does a failure that another mover might be spared.

**Test.** `TestAMoverThatHangsOrFailsWhileFreeingIsStuck`.

**Cost.** A link that needs over 30 s to read one file back causes a few changes of turn, as it does for copying.
