# A masked feeder's noise made events too large

A masked board with a ring of its own put 9 MB of noise into one event in 100. Each such event was dead time for the whole detector.

**Found by** the tester of the live path.

**Cause.** The readout keeps a quiet masked lane's packets in case of a late unmask, and it measured each event with them.

**Fix.** Masked lanes' parts are left out of an event that is too large with them.

**Test.** `TestAMaskedLaneMakesNoEventTooLarge`.

**Cost.** None in format. If a late unmask covers such an event, the event is `incomplete` instead of dead time.

**Still open.** If one feeder serves both masked and unmasked boards, the event is still dead time. The feeder libraries replace the whole event with zeros. They would have to keep the small fragments, and the readout would have to leave out single boards.
