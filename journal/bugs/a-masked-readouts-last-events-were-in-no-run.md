# A masked readout's last events were in no run

The feeders ended a fill inside a block, when a masked readout had 0.5 s more beam than the others. Its last 100 events got no decision.

**Found by** the tester who followed earlier leads.

**Cause.** A masked readout keeps IDs past a fill's end only if it was in step at that end. It could show that only by a boundary's mark, which an end inside a block lacks.

**Fix.** After such an end, the readout counts as in step if its fragments run from the last boundary through the end with no hole. Its further events go into the fill's tail.

**Test.** `TestAMaskedReadoutsLastIDsAreDecidedUnlessItsCounterHasJumped`. It replaces `TestWhatOnlyAMaskedReadoutMarksIsNoEvent`, which demanded the bug, because its readout had fragments as well as marks. The new test still demands that the run does not grow, and that a counter which has jumped adds no ID.

**Cost.** A masked readout whose counter has been ahead by less than a block since before the last boundary now adds that many IDs to the tail, as dead time.

## A hole was taken for a jump

**Found by** the reviewer of the changed checks. The test's jump was only a hole under a sound counter, so the test demanded that real events get no decision.

**Cause.** Lost events leave a hole just as a jump does. The same mistake was made at a boundary, even for a readout with no mask: a feeder that is away over the last boundary can only guess its ID, and the guess was taken for a wrong counter.

**Fix.** Only a jump puts a counter ahead. Control now tells the readouts the beam time of the fill's end. A readout with a hole keeps its further IDs if the beam could have made them since that time, at up to twice the fill's rate (`keptCount`). The dispatcher gives unmasked readouts the same allowance. The simulation's excuse `hadNoSayInEnd` is deleted.

**Tests.** The test above now has two holes of lost events, and a real jump. `TestAGuessedLastBoundaryIsNotTakenForAJump` has the boundary. Both failed before the fix.

**Cost.** A jump within that allowance adds its false IDs to the tail as dead time. A hole together with a rate that more than doubles just at the end still looks like a jump. The time is stored only from site version 2 on, so before `upgrade finish` a new leader does not have it, and the old rule applies.
