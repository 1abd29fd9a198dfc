# A welcome to an old run ended the present one

A readout that restarted with a stale state file welcomed its feeders to a finished run, and they took it for the next.

**Found by** the tester of feeders: 11,000 of 13,000 events were incomplete.

**Cause.** The readout offered the runs on its disk before it had heard any orders, and feeders cut their run at any unknown one.

**Fix.** A restarted readout welcomes feeders of version 2 only once it may take marks, which is after a call from a dispatcher whose orders it has, or a quarter of `readout_buffer`. The feeder package, the C header and the example ignore a welcome to an older run.

**Test.** `TestARestartedReadoutWelcomesNobodyToARunUntilItMayTakeMarks`, `TestAReadoutWithOldOrdersWaitsForTheNewerOnesThatItsCallerHas` and `TestAWelcomeToAnOlderRunDoesNotEndThePresentOne`.

**Cost.** The welcome after a restart comes up to that much later. No mark was taken in that time before either.
