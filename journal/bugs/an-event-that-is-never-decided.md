# An event was never decided

The trial of a suspect had three ways of going on for ever, and each kept a block open.

**Found by** the tester of decisions.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| 800 lines' formulas took over 2 s on one burst | Formulas showed the watchdog no progress, and a death with no algorithm to blame failed the task | In a trial each formula, whose steps are bounded, counts as progress. After three deaths with none to blame, all algorithms are blamed, so the event ends in `debug` | `TestFormulasThatTakeLongTogetherAreNoHang` |
| One of two farm nodes was dead | The second trial waited for any node on record | The first node tries again once no other could: all are silent for 30 s, or cannot run the menu | `TestACrashWaitsForASecondNodeOnlyWhileOneCouldCome` |
| The algorithm had started a helper program, and exited | The helper held the pipe whose end told of the child's death | The child's exit ends the wait. Its files are closed on exec too | `TestACrashIsNoticedThoughAHelperLivesOn` |

Closing the files on exec was not enough, since a helper from an `init` function starts before the child's own code does.

Outside a trial, slow formulas still set an event aside. Otherwise one burst could hold up its slice for a minute.

**Cost.** The wait of 30 s is a choice. With none, a restart of the sound node would let a sick one send sound events to `debug`.
