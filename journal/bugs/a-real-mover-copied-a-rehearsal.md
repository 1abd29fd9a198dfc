# A real mover copied a rehearsal's blocks into a real run

A mover was left running while a rehearsal took control's address. It listed 92 made-up events in the real run's manifest. A scenario could also name the real destination through a link.

**Found by** the tester of the connectors, in a trial of the first fix.

**Cause.** The mover took control's refusal for an outage, and nothing tied its reads to one ledger. A scenario's URLs were compared as text.

**Fix.** A refusal, or another ledger's orders, ends the turn, and each manifest waits for the turn to be confirmed. A complete block that is listed with another file counts as lost. Destinations are compared as folders.

**Test.** `TestAMoverListsNothingThatItReadAfterItsTurn`, `TestAnotherLedgersTurnOfTheSameNumberIsAnotherTurn` and `TestAScenarioCannotReachTheSitesDestinationThroughALink`.

**Cost.** Each manifest waits for one report to control. A file that was copied in the half second before the refusal stays unlisted, and the transfer then asks for it to be moved out.
