# The simulation reported a released event as lost, and was wrong

With the dispatcher edited to use the top level always, seed 89 of commit `e605018` ended with "lost after release: event 102 of run 1 ends as dead_time". Policy must not affect safety, so either the product or the checker had a bug.

**Cause.** The checker. After a power cut, one readout ended the fill at ID 80. The other was masked, so it had no say, and it held events up to ID 140.
The ledger closed the blocks past the end as dead time. A moment later the second readout's events were built as a late fill, and released. The reader then looked for the first time, and saw dead time for an event that had just been released.
With the check switched off, the schedule went on as designed: the block opened again 0.4 s later, and the events got their results. The checker had compared a record with releases that came after it was written. The top level only changed the timing.

**Fix.** Dead time may be shown for a released event only if all of these hold. The result became durable after the fill's end was reported, and its ID is past that end. The dead time was sealed before the ledger had been offered the result from two racks. The reader is told that the block may open again.
By the end of the schedule the event must have its result, as before.

**Test.** Every ninth seed is now played once more under a perverse policy (`internal/harness/sim/policy.go`). A search of 6,000 such schedules found no other failure.
