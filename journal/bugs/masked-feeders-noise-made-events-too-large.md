# A masked feeder's noise made events too large

A masked board with a ring of its own put 9 MB of noise into one event in 100. Each such event was dead time for the whole detector.

**Found by** the tester of the live path.

**Cause.** The readout keeps a quiet masked lane's packets in case of a late unmask, and it measured each event with them.

**Fix.** Masked lanes' parts are left out of an event that is too large with them.

**Test.** `TestAMaskedLaneMakesNoEventTooLarge`.

**Cost.** None in format. If a late unmask covers such an event, the event is `incomplete` instead of dead time.

**One feeder for masked and unmasked boards.** The feeder libraries replaced the whole event with zeros, so the first fix did not help there. They now keep the fragments for which they have room, and write a stub for each of the others. The readout follows the fragments' heads and leaves out the masked boards, in a ring and over TCP. The record still exceeds 8 MiB, so an older readout makes it dead time as before. `TestAMaskedBoardMakesNoEventOfItsFeederTooLarge` shows the bug. A feeder must be rebuilt to gain from this fix.

Version 1 of the board protocol had the same mistake, which `TestAMaskedBoardMakesNoEventTooLargeInVersion1` shows.
