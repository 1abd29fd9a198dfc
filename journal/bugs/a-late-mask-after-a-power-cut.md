# A late mask reached back after a power cut

Events that waited among those built without a mask got it, because the readouts had forgotten how far it came late.

**Found by** the simulation, in an existing script whose delays another fix had shifted.

**Cause.** What a readout has told dispatchers is kept only in memory.

**Fix.** A restarted readout takes its saved releases as built under its saved orders. If they show that a mask came late, it counts as late up to the last saved mark. The dispatcher takes that beyond the vote if two readouts say so.

**Test.** The script `a-late-mask-is-forgotten-in-a-power-cut`. With the saved releases alone it failed for 2 seeds of 500, and now for none.

**Cost.** None. With `kill` in place of `power`, the script still failed for 3 seeds of 300.
Counting the mask as late until the marks were a second further on was tried. Each readout then named another ID, a second dispatcher took the highest, and the mask flipped back as often as before.

## The same for menus

**Found by** a new script for another planted bug. The old menu came back for some events in 22 of 200 seeds.

**Fix.** The readout recalls menus too, up to the block of its last saved mark. Boundaries are saved at once, so that leaves no gap of half a second. A dispatcher believes a sole readout's report up to the block that the clock has reached.

**Test.** The script `a-late-menu-returns-after-a-power-cut`. It and its variants with three readouts, and with `kill`, pass 400 seeds each.

## What those fixes left

**Found by** the same two scripts with more seeds, and with `kill` and other numbers of readouts: 19 of 2,400 schedules flipped back. There were three causes.

| Cause | Fix | Test |
|---|---|---|
| A new dispatcher got the change from control, and gave out slices before any readout had it and could report | It gives out its first slice only after an answer under its own orders | `TestASuccessorGivesOutNothingUntilAReadoutHasAnsweredUnderItsOrders` |
| A readout's report is only a bound. One that came after the change had begun was ignored by that dispatcher, and obeyed by the next | Calls say where each late change has begun, and readouts lower their reports to that | `TestASuccessorBeginsALateMaskWhereTheDispatcherDid` |
| The last half second of marks is not saved | A mask that is known to be late stays off until the marks reach the restart, or the next boundary if that is earlier. This had failed before only for want of the second fix | `TestALateMaskStaysOffAllThatAnEarlierProcessMayHaveTold` |

Now none of 4,000 fails. The script of the power cut no longer needed the results to show where the mask began, so `a-late-mask-is-forgotten-with-the-disks` checks that.

**Cost.** A takeover can take one more round trip if the readouts' orders are older. After such a restart a late mask begins up to a block later.

**What did not work.** Taking the saved marks, and not the saved releases, as proof that a change came late. A readout that was cut off while it was masked has such marks too, and would lift a mask that had begun in time.

**Still open.** If no saved release lies past the change's place, a readout cannot tell that it came late, for that same reason. Waiting events then get it where it was ordered, among a few that were built without it. Each decision records its own mask and menu. The test is `TestAMaskThatCameLateOnlyForUnsavedReleasesIsReported`.

No rule for the restarted readout can close this. The dispatcher may get the order just before it gives out those IDs or just after, and both leave the same bytes on every readout's disk. Either guess is wrong for one of the two.
It takes a sync before every answer to the dispatcher, or a dispatcher that begins no change until most readouts have synced it with their marks. The first puts a disk in the path of every event, and the second lets slow disks hold up a mask that is meant to stop a loss. Neither was built.

**Later.** [A simpler rule](../decisions-are-the-record.md) has since dealt with what was left open here.
