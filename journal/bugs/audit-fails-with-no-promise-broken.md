# `audit` failed with no promise broken, and excused readouts that were never lost

It called each open block a violation while a stopped run drained. After a readout's outage that outlasted its ring, it called each incomplete event one. But once any readout had been absent, events could lack any other too.

**Found by** the second tester of the readers, and the review of the tests that excuse a bug.

**Causes.** Open blocks were allowed only until the run's last block was cut. The ledger knew only of readouts that the dispatcher had skipped, and not of one that was waited for and came back with a gap. The audit reduced that list to yes or no.

**Fix.** Open blocks are counted and left out until they close. A readout's heartbeats name the IDs for which it has answered that it has nothing, and each run that has some of them records the readout as `lacking`.
An event may lack a whole readout only if the run names that very one. `fill` does not take a readout's word, since it knows which faults it caused.

**Tests.** `TestTheOpenBlocksOfADrainingRunAreLeftOut`, `TestAnEventMayLackJustTheReadoutsThatTheRunNames`, `TestARunKeepsAReadoutsWordThatItLackedEvents`, `TestAReadTellsOfTheEventsThatItLacks`, and `audit_after_an_outage.py`.

**Cost.** An optional key in heartbeats and in a run's record. A script that took a passed audit of a stopped run for the end of its drain must look at `blocks_open`.

**What is left.** As with dead time, the disks cannot show whether the readout had cause to lose those events, so the audit reports them and passes. Runs of earlier releases still need `--readout-lost`. So does one whose readout lost its disk before control had heard of its loss.

**A bug of the fix.** Readouts with old disks, asked again for a finished run's events, added themselves to its record, and `TestReadoutsWithOldDisksGiveALateRunAndChangeNoFinishedOne` failed in CI. A finished run now takes that word only if it has incomplete events for it to explain.

**A restart while control is down.** The tester of the manual restarted the readout before control had heard it, and the audit found 1,828 violations (`audit_forgets_a_readouts_word.py`). The word was kept only in memory. It is now also in the file `lacked` in the readout's folder, written at most twice a second (`TestWhatAReadoutLackedOutlivesItsProcessButNotItsLedger`).

**Wrong guesses.** The history's alarms would show an outage, but they are lost in a recovery, and missing if control was down. Adding the readout to `absent` would have let it excuse itself in `fill` too.
