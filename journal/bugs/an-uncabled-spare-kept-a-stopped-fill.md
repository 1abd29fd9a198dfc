# An uncabled spare kept a stopped fill from the holder that had its events

After a stop that awaited room, a holder rebooted for 45 s, and a spare with no cables borrowed its place. The holder came back with its spill, but nothing was built. The next start made about 6,000 of 18,600 events `incomplete`, although `run list` said that it would give nothing up.

**Found by** the tester of the record, with `uncabled_spare_at_a_stop.py`.

**Cause.** A spare without marks can neither end a fill nor tell which events to fetch. After 30 s, only the beam took a place from a borrower, and after a stop there is none.

**Fix.** A borrower gives the place back to the machine that has the stopped fill's backlog. A site's only readout gets it back for an ended fill too. The cables may have been moved meanwhile, so that machine is on trial, and the next beam corrects the choice. For that to work, a holder on trial may lose the place although it has a backlog, and only new fragments confirm it.

`awaits_room` is now withdrawn while a readout holds up the end. A stop that waits for a former holder says so, where it named only the feeders.

**What was weighed.** The spare could pass on the former holder's marks as well as its events. That would serve a cabled spare of a site's only readout too. But releases and orders would have to travel through it, and control would have to list a fill that no holder names. It was not built.

**Tests.** `TestAHolderThatReturnsAfterTheStopGetsItsPlaceBackFromAnUncabledSpare`, `TestCablesThatWereMovedAfterTheStopGetTheNextFill`, `TestASitesOnlyReadoutGetsItsPlaceBackFromAnUncabledSpareForAnEndedFill`, `TestARunThatLacksAReadoutIsNotSaidToAwaitOnlyRoom` and `TestAStopThatWaitsForAFormerHolderNamesIt`.

**Cost.** If the cables are moved after the stop and nobody confirms that, the next fill lacks that readout for about 2 s, or for 10 s if it is the only one.
