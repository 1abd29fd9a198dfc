# A stale ledger put counts into the run before

**Found by** the tester of the record. Control returned with a disk from before `run next`, and `recover` was given 5 s later. The first run's histogram then had 1,206 entries, of which 1,037 were of the second run's events.

**Cause.** The leader told the farm where the runs begin, and that this was final, although its ledger lacked the second run.

**Fix.** It tells that only once the stores have confirmed that no later ledger exists, or have been silent for some seconds, and never from a ledger that is known to be stale. The farm keeps its counts until then. The tester's script then found no entry in another run.

**What failed.** At first it waited for the stores without limit. With a dead store in each of two racks the beam goes on, so the fix's tester saw the histograms freeze for 37 s, and farm nodes that stopped meanwhile lost their counts. So an old disk beside silent stores in two racks can still misplace counts.

It also answered with no runs at first. Another tester found that farm nodes of `52283076` then drop their counts, in the middle of an upgrade. The call is now refused as not ready, which every program repeats.

**Test.** `TestCountsWaitForALedgerThatIsKnownToBeCurrent`.

**Cost.** After an election, counts can arrive one report later. If stores in two racks are silent then, that is several seconds, and a farm node that stops meanwhile loses its waiting counts, as it does while control is down. The tester's script, which stops the farm 7 s after control's start, lost 801 of 2,323 entries before the call was refused as not ready, and none in one run since.
