# The simulation excused every flip under a second dispatcher

The check `followed` demands that a fill's menu and mask change no more often than was ordered. Drawn schedules skipped it whenever a fill had two dispatchers (F6). But [the proof](a-successor-forgot-dropped-packets.md#what-is-left-of-k16-breaks-no-promise) covers only a change that came late.

**Found by** the reviewer of the changed checks.

**Fix.** The simulation now notes which changes came late (`latechanges.go`). A change is late if a readout lacked it when it was due, or a dispatcher did then or later. A late menu excuses only flips of the menu, and a late mask only those of the mask.

**Test.** `TestOnlyALateChangeExcusesAFlipOfItsKind` checks the excuse itself. The 2,400 schedules of `TestSchedules` pass under the narrower check.

**Cost.** None.

## What it hid, and what is still open

We then played the family `clocks` for the seeds from 4,001 to 34,000, and four schedules failed. Only the last is mended.

| Seed | What happens | Failed under the old checks |
|---|---|---|
| 13437 | A mask that began on time is lifted for 7 events. A readout could not save its orders, and restarted while the dispatcher changed | No |
| 16737 and 30657 | A command begins 0.7 s and 3.1 s in the past. The clocks had been set back and all of control had restarted. Both belong to W11 | Yes |
| 4827 | The check `early mask` fails for a mask that control had advanced. That was right, but the checker had not heard of the new ID. It now does (`noteAdvances`) | Yes |

By reading, the first is a fault of `recallTold`. A restarted readout takes its saved releases to have been built under its saved orders, which is false if only the state file could not be written. [The journal of releases now says which changes were known](unsaved-orders-brought-a-mask-back.md), and [a leader asks the other nodes for the time](../every-node-keeps-the-time.md).
