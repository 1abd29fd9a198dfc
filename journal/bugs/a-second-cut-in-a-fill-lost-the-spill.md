# A second cut in one fill lost the spare's spill

A holder was cut off, and its spare took over and fetched the backlog. Later the spare was cut off, and the place followed the feeder back. 2,152 events that were in the spare's spill were incomplete.

**Found by** the tester of [the fix for a holder that is cut off](a-cut-off-holders-spill-was-not-fetched.md), on real processes.

**Cause.** The doubt about a silent holder was not allowed to displace an earlier backlog from the record. That record stays until the fill is finished, whether or not it is still needed.

**Fix.** The record makes way if the place goes to the very machine that it names, or if an operator has given it up. With one spare, that covers every move. The same case then lost no event.

**Tests.** `TestEachHolderThatIsCutOffInAFillIsAskedWhenThePlaceGoesBackAndForth` and `TestABacklogThatIsGivenUpMakesWayForThatOfAHolderWhichIsCutOff`.

**Cost.** The second move has the same wait as the first.

**Still open.** If a third machine follows the spare, the first record stays even once its backlog is built, since nothing tells control that it is. The cure is a list of former holders, which was not tried. `TestOpenBugASecondSpareDoesNotAskAHolderThatIsCutOff` shows it.
