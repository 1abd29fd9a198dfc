# A check of the fixes for late changes and for lost outcomes

## The simulation

20,000 schedules, after the fix for [seed 7126](../bugs/a-new-dispatcher-hastened-the-drops.md), had three failures.

| Seed | Cause | Outcome |
|---|---|---|
| 12292 | [A restarted readout postponed a mask](../bugs/a-new-dispatcher-hastened-the-drops.md#a-restarted-readout-postponed-a-mask-past-the-drops) past dropped packets | Fixed |
| 15004 | A tail passed over the number of a held run, so the hold went to the next run, as the manual says. The simulated shifter watched only the old number | The shifter now reads `run renumbered` in the history. No check has changed. A second reader agrees: the shifter follows only that line, so a hold that moves unannounced still fails the schedule |
| 14832 | One rack was destroyed, and control's disks were wiped. A store in another rack had been up for under a second, and had no mark on its disk. The recovery took it for an emptied one, and held stage two | Open, among the [known issues](../../README.md#known-issues). Its disk looks like one that was put back to its first second, so the hold was left as it is |

The planted bug "a change of menu gives up on a stuck readout" now has a script, which cuts a readout off for 2 s. A first draft paused the readout for 1.2 s, and lost two events in one seed with no bug planted. That seed's farm was already a second behind, so the readout probably held over 2 s of events when it woke.

## Late changes, on real processes

A site of three readouts, three farm nodes and three stores took ten runs, with 112 changes of menu or mask. Each change was held up by a cut from control, while a cut from the stores made a backlog. The dispatcher was then killed, stopped or made to limp, some times with the whole farm, all readouts, or one readout cut off.
Three runs had only this program, two had readouts whose syncs took 150 to 450 ms, four mixed it with `e605018` at site version 2, and one had only `e605018`. No change flipped back, no event was lost, and each audit passed. Since `e605018` passed too, this shows no regression, and is no proof of the fix.

[The limit's argument](../bugs/a-late-result-flipped-a-change-back.md#the-limit) left out two curable cases, which have since been fixed.

## Lost outcomes, on real processes

A mover freed a run. Control's disks were wiped, the stores went back to the middle of that run, and their real disks returned after `recover --lose-data`. That ran once at each site version, for two minutes, and at version 2 the blocks were filed. The destination kept every file, and `events`, `lumi` and `audit` named it. Under `e605018` they said that the events were destroyed. The two fault scripts of this bug passed three times each.

- `events_lost` called such events dead, and `data_destroyed` said that all their decisions were lost. Both now say that they may have been saved or freed.
- A late run of returned blocks had no payloads on record. It [has them now](../bugs/a-lost-run-stayed-lost.md#what-is-left).
- The decision `dead_time` stays, since it is listed only with `--all`, is no decision, and comes with the reason `lost_in_recovery`.
- A run that the recovery had cut short showed as `done` with its smaller count. It now shows as `end unknown`, unless the readouts could still tell its end.

## Changed tests

| Change | Verdict |
|---|---|
| `a-late-…-ignores-kept-slices` keep their extra cut, and make the state files fail | As strict, together with `a-restarted-readout-forgets-a-late-…`, which have the form without the cut. Scripts get no excuse for a flip |
| The planted bug "a late mask flips back" was rewritten | It plants the same fault, by which fixed stamps change |
| The kill in `a-bound-beats-the-place-of-a-late-mask` was moved by 60 ms | The script is new, and is sound as long as it catches its planted bug. The first timing was not played again |
| `TestOnlyTheFreedBlocksOfALostHistoryStayDamaged` no longer expects an open bug | It demands more of the answer, and no longer that the block becomes complete, which is now a limit. It also dropped the check of the block's dead time, which is back |
| `mayBeCommitted` also needs an entry `segment kept` | Stricter |
| `latenessExplains` excuses every late change | Too wide. It was used in 2 of 20,000 schedules, and one of those was [a bug](../bugs/a-late-result-flipped-a-change-back.md#a-switch-that-is-taken-back-late). It was narrowed with the fix |
