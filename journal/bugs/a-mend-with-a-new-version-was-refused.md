# `stage2 move` refused a mend that raised an algorithm's version

If stage one used the algorithm too, the move failed with "the menu needs version 2 of algorithm hits".

**Found by** the tester of the releases.

**Cause.** The menu that decides the backlog took stage one's release from the old menu, but its pins from the new one.

**Fix.** Stage one keeps its pins together with its release. A copy of such a menu has one pin for two versions, so stage two now keeps the version that the copy describes, unless the pin has been edited.

**Test.** `TestABacklogMovesToANewVersionOfAnAlgorithmThatBothStagesUse`.

**Cost.** None. The previous program reads such a menu as the same version.
