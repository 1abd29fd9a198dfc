# The simulation excused every flip under a second dispatcher

The check `followed` demands that a fill's menu and mask change no more often than was ordered. Drawn schedules skipped it whenever a fill had two dispatchers (F6). But [the proof](a-successor-forgot-dropped-packets.md#what-is-left-of-k16-breaks-no-promise) covers only a change that came late.

**Found by** the reviewer of the changed checks.

**Fix.** The simulation now notes which changes came late (`latechanges.go`). A change is late if a readout lacked it when it was due, or a dispatcher did then or later. A late menu excuses only flips of the menu, and a late mask only those of the mask.

**Test.** `TestOnlyALateChangeExcusesAFlipOfItsKind` checks the excuse itself. The 2,400 schedules of `TestSchedules` pass under the narrower check.

**Cost.** None.
