# A masked readout's last events were in no run

The feeders ended a fill inside a block, when a masked readout had 0.5 s more beam than the others. Its last 100 events got no decision.

**Found by** the tester who followed earlier leads.

**Cause.** A masked readout keeps IDs past a fill's end only if it was in step at that end. It could show that only by a boundary's mark, which an end inside a block lacks.

**Fix.** After such an end, the readout counts as in step if its fragments run from the last boundary through the end with no hole. Its further events go into the fill's tail.

**Test.** `TestAMaskedReadoutsLastIDsAreDecidedUnlessItsCounterHasJumped`. It replaces `TestWhatOnlyAMaskedReadoutMarksIsNoEvent`, which demanded the bug, because its readout had fragments as well as marks. The new test still demands that the run does not grow, and that a counter which has jumped adds no ID.

**Cost.** A masked readout whose counter has been ahead by less than a block since before the last boundary now adds that many IDs to the tail, as dead time.
