# Moves, releases and typed files

This check used real processes for about 33 minutes, on three cores.

## What held

| Tried | Outcome |
|---|---|
| 20 moves around switches, `run next`, `menu off`, stops and earlier moves | All six harmful ones were refused. One sound move was refused just after `menu off`, for want of a sample, as the manual says. |
| A site of `e605018` with old, mixed and new nodes, going back, and `upgrade finish` | Both programs moved and switched alike, with releases of both headers. `TRUE` and `0x10` in a menu were refused until version 3. All seven audits passed. |
| Sound C releases that were forked, threaded or built with the earlier header, under overload, early prescales, masks, new payloads and kills; `examples/cpp` and `examples/ht` | About 17,000 events were judged again, with no `release_unrepeatable`. |
| A release that reads the clock, in either stage | The alarm came within 2 s. |
| `kill -9` of `replay` and of a farm node | None of the release's processes was left. A killed command leaves its copy in `$TMPDIR`, which the manual now says. |
| A release of 240 MiB under `ulimit -l 0`, on ext4 | The farm took 0.30 cores, against 0.27 with `e605018`. A file system with small pages was not tried. |
| The README's fill and the tour's commands, without root and with 8 MiB to lock | They passed. The plot was not drawn. |
| 13 CSV files | Nine were read whole, and three were refused for a real error. A note such as `#careful!, see below` passes for a spreadsheet's error, so its file is refused. |
| The scripts of G2, G5, G11 and J3, three times each; 44 others on releases, moves and payloads, once each; the checker's `commands` drill | All passed. |

## Finds

| Find | State |
|---|---|
| The worker that judges events again was set up at ordinary priority, under beam. [Residence reached 1.15 s](../decisions-that-depended-on-the-worker.md#a-clock-or-another-events-table), where `e605018` had 73 ms. | Fixed. `TestTheWorkerThatJudgesAgainIsSetUpOnIdleTime` fails without the fix. |
| After a switch had ended a move, the menu's sample left out all that it had parked before, so a second move could be refused. This was found by reading. | Fixed. `TestAMenuWhoseMoveHasJustEndedIsTriedOnWhatItParkedBefore` fails without the fix. |
| Changed code can still go unnoticed at site version 2, which decides the backlog of a menu that has no release. | Open, and listed again under W11. |

W5 stays for Go releases. [Its proof](../bugs/spent-workers-sent-sound-events-to-debug.md#what-remains-a-storm-of-failures-w5) leaves only a choice between a wrong label and a stalled run, and nothing new was tried.

## Changed tests

| Test | Verdict |
|---|---|
| `TestOpenBugAChangeOutsideTheFingerprintGoesUnnoticed` | It was removed while its bug remained. It is restored, and shows the bug. |
| `TestTheFingerprintsThatAStoredMenuLackedAreStoredWithIt` | It had become weaker, and passed if no command completed a menu. It goes through `runnable` again, and fails in that case. |
| The tests of moves | They are as strict. `reach_test.go` has both cases of the deleted `latermenus_test.go`. |
| The tests of signals and of a storm | They are stricter. |
| `TestWhatAWorkerHasStartedEndsWithAKilledNode` | It fails without the sweeper. |
| The tests of judging again, of its alarm, and of loose menus | Each fails when its fix is undone. None showed that a farm node offers any event, so `TestANewReleaseTakesOverUnderBeamAndBothReplayWithoutTheSite` now does for stage one. Stage two's offer has no Go test. |
