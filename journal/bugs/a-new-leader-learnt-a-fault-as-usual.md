# A new leader learnt a fault as usual

**Found by** the tester of the alarms, as a regression of [handing on a backlog's usual counts](a-backlogs-usual-counts-were-not-handed-on.md). A gain halved while control was away for 3 s. No alarm came, and the repair raised one.

**Cause.** The counts that had waited for the new leader arrived before the beam's watcher had taken up its stored record. So they began a backlog with no usual counts, which learnt the fault and handed that to the beam's watcher.

**Fix.** Those counts are left out if the beam's watcher is about to resume their run. A backlog with no usual counts starts from that watcher's stored ones. A watcher that resumes a run with usual counts takes none from a backlog.

**Test.** `TestANewLeaderDoesNotLearnAFaultThatBeganInItsAbsence`. The tester's script passes.

**Cost.** A change that begins and ends while control is down may go unseen, as the manual says.
