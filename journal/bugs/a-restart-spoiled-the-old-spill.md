# A readout's restart spoiled events that were spilled long before

Under overload, one readout was down for 4 s. Then 4,176 events from the fill's first seconds were rejected as `incomplete`, although every readout had them on its disk. In another case three readouts came back within 130 ms of each other, and 807 events were built without the last.

**Found by** the tester of the live path at its limits, and by the checker of the record.

**Cause.** Spilled events waited for an absent readout only until some spill was 95% full, and a lasting overload keeps the spills that full. In the second case, a returning readout's memory was full from its own absence, and that ended the wait for the others at once.

**Fix.** Spilled events wait however full the spills are. The room that they take could go only to live events, which lack the same readout. A readout that has just come back does not end the wait for another until it has been back for 0.7 of `readout_buffer`.

**Tests.** `TestSpilledEventsWaitForASkippedReadoutWhileThatLosesNothing`, whose case of a full spill used to require the loss, and `TestAReadoutThatComesBackFullEndsTheWaitForAnotherOnlyAfterAMoment`.

**What failed.** The tester's script passed on the old code when the spills stood at 90%. A copy that waits for 95% before the restart showed the loss on the old code, and none on the new.

**A second cause.** The script passed for the fix's author and its tester. Repeated 86 times on two cores each, it failed in five, with 100 to 260 incomplete events. A trace showed one slice of the backlog being given out as the readout came back. The dispatcher's tick had ended the wait before slices asked that readout again. Both now change in one place, and the script then passed 48 times of 48. At the old rate of failure that could be chance about one time in twenty, so the proof is `TestSpilledEventsWaitUntilAReadoutThatIsBackIsAskedAgain`. No new tester has tried this part.

**Cost.** With full spills, a stop now waits until a dead readout is back, masked or recorded as absent, as it already did with emptier ones. If a second readout does not follow the first, up to 1.4 s of beam can be dead time that would have been incomplete.
