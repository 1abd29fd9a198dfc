# Three figures had the wrong basis

**Found by** the tester of the clients, once each.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| After `stage2 move`, `export --parked` had the old constants, so a second round of calibration would correct twice | It took each event's menu from its sheet | It applies the run's moves, with stage two's own code. The `menu` column names the new menu | `TestParkedEventsAreExportedWithTheConstantsThatWillDecideThem`; `faults/found/clients/parked_export_after_a_move.py` (in commit `f2fe9f4`), which fails at `71cb2be` |
| `plan --run` gave 6.9% for the 9.2% that passed stage one | Passes are counted among whole events that every line could judge, and were divided by all | It divides by those events, and leaves out the ones under early prescales | `TestARunGivesItsRateSizesAndShare`, which had expected the wrong share |
| A line's usual rate was 0 Hz until it had been learnt | Nothing told "unknown" from "none" | `lines` says `learning`, the page shows a dash, and `/metrics` has no such series meanwhile | `TestALinesUsualRateIsUnknownUntilItHasBeenLearnt` |

**Cost.** `plan --run` refuses a run that has no such event.
