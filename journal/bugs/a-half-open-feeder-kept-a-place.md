# A half-open feeder kept a place

Between fills a feeder's machine vanished, and a new feeder was pointed at the repaired readout. The place had not followed it after 15 s.

**Found by** the tester of the places. It was a known issue.

**Cause.** The holder counted any open connection as a feeder, and the kernel gives up an idle one only after 150 s.

**Fix.** The kernel probes a feeder's idle connection each second, and one that has not been heard for 3 s does not count. It is not closed, so a feeder that was only cut off goes on as before.

**Test.** `TestAFeederWhoseMachineHasVanishedDoesNotCount`.

**Cost.** One probe a second for each idle connection of a feeder.
