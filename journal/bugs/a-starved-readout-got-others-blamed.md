# A starved readout got others blamed, and was given up between its turns

With one readout running for 1 ms in every 400, `TestTheCrewSeesEachFault/slow_readout` failed 4 of 20 runs on a busy machine. Twice the crew was told to retire two sound farm nodes, and twice the readout's feeder was named.

**Found by** the full CI. A review guessed that the test failed because the readout was given up. That does happen, but every failure was a wrong name in an alarm.

**Cause.** There were three.

- A readout that comes and goes spoils whole slices. If one farm node happened to get the whole ones, the others passed for faulty.
- The readout counts up to 70 ms of each of its pauses as time without a mark. That adds up, although the marks may only be waiting to be taken. This cause was inferred from the code.
- The dispatcher's record of what a readout has sent faded within one pause, so the readout seemed to send nothing.

**Fix.** Builders count the events that a readout did not supply, and control leaves those out when it compares farm nodes. A readout says when it is kept from running, and missing marks are then not blamed on its feeder. A burst of records excuses a readout for as long as they would last at the least useful speed, up to 750 ms.

**Test.** `TestSlicesThatAReadoutHasNotSuppliedAreNeverBlamedOnTheirBuilders`, `TestAFeederIsNotBlamedForMarksThatAStarvedReadoutHasYetToTake` and `TestAReadoutThatSendsInBurstsIsNotSkippedBetweenThem`. With the first two fixes, the system test passed 30 of 30 runs.

**Cost.** A slow readout that then stops altogether may be waited for up to 750 ms longer. A readout that is starved so badly still loses events.
