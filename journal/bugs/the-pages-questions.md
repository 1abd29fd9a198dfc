# The page did not do what its questions said

If `run next` came while the page asked "Stop run 2?", the answer was "Nothing to do", and the beam went on. With no menu in force, it asked "Start a run with menu b?", and was refused until the list had been changed.

**Found by** the tester of the clients, once each.

**Cause.** A stop names its run, so that an old page cannot end a newer one, and a run that has been followed is stopped already. Start sent a menu only once the list had been touched.

**Fix.** After a stop the page looks at the newest run. If that is a later one and still takes beam, it says so as a refusal. Start sends the menu that its question names, unless that is in force and was not picked.

**Test.** `TestAStopOfARunThatAnotherHasFollowedSaysThatTheBeamGoesOn` and `TestStartSendsTheMenuThatItsQuestionNames`.

**Cost.** One more call for each stop.
