# A small sample excused a ruinous move (W11)

**Found by** reading the limits of an earlier fix (K23). A move that rejected all of the nine events that its sample had saved needed no `--force`.

**Cause.** A fall counted only beyond three standard deviations, which takes ten events.

**Fix.** A fall of all saved events by half counts whatever the size of the sample.

**Tests.** `TestASmallSampleDoesNotExcuseARuinousMove`.

**Cost.** A mild move can need `--force` by chance if the sample has very few saved events.

## A sample that saves nothing

Three rejected events vouched for any move, since no yield can fall from zero. Such a sample looks the same under a menu that rejects everything, so it now counts as no sample, and the move needs `--force`. The test is `TestASampleThatSavesNothingVouchesForNoMove`.

## Another line's events vouched for a rare one

**Found by** the tester of the fix. A young run's sample had events of a monitoring line and none of the protected line. A move to a menu whose protected cut could never pass went through, and 3 of 3 protected events were rejected.

**Cause.** The guard looked only at yields, and a yield of zero cannot fall. A line that lost all of its nine events passed too, as noise.

**Fix.** The trial also compares the two menus. A line is at risk if it has a new requirement in stage two, or if an algorithm that it needs there has other code or constants. The move is refused unless each such line saves some of the sample, and more than half as much as before. `--accept-rare` waives only this rule, so that a script need not give up the whole trial with `--force`.

**The opposite case.** A rare line that the move leaves alone, or from which it only drops a requirement, holds up nothing.

**Tests.** `TestAnotherLinesEventsDoNotVouchForAChangeToARareLine`, which was an expected failure, and `TestOnlyALineWithANewRequirementOrOtherCodeMayNarrow`.

**Cost.** Another release puts every line at risk, so under a large menu such a move usually needs the flag. A looser cut counts as a new requirement.

## The sample never reached a second menu

**Found by** the tester of that fix. The sample is a run's first 10,000 parked events. A move could therefore undo a mend that a later `menu switch` had made, with no warning.

**Fix.** Each further menu of the run's open blocks gets a sample of its own, and the worst result counts.

**Test.** `TestAMoveIsTriedOnEachMenuOfTheBacklog`, which also has a move that keeps the mend.

**Cost.** The trial of a run with several menus takes about twice as long.

**What remains.** The same tester moved a run just after a switch, before the new menu had parked anything. The move reaches that menu's events untried: `TestOpenBugAMoveUndoesAMendThatHasParkedNothingYet`. Control could tell the trial every menu that the move would reach, which has not been tried.
