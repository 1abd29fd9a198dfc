# A run began before its driver had attached

A driver that needed 8 s to set up its electronics missed the start, and the run's first 2,160 events were incomplete. The same race is the likely reason why `TestARunIsRefusedWithItsBoardProgramsCause` once failed in CI.

**Found by** a review of the code, and shown by the tester of the live path.

**Cause.** A readout counted as ready once its board program had run for 2 s with nothing attached. That was meant for feeders of protocol version 1, which are turned away until there is a run.

**Fix.** The readout waits for evidence. Either all unmasked boards are attached, or a feeder of version 1 has said hello since the program started. The 10 s after which a partly attached program is refused now count from its last attachment, so a slow driver with several rings is waited for.

**Test.** `TestABoardProgramIsReadyOnlyOnceItsFeederHasShownItself`.

**Cost.** A board program that does not even try to connect before a run now holds up the start. With `board_program: none`, a start still waits for no feeder.
