# Two wrong records of menus

**Found by** the tester of the record. Each decision had the right menu in both.

| How it showed | Cause | Fix |
|---|---|---|
| After a second `stage2 move`, `history` said that a menu had begun late, and the schedule was shifted (`second_move_invents_a_late_menu.py`) | Results under the first move's menu were excused only while that move was in force | A run's record keeps every menu that a move has led to |
| A fill's first run was listed with a menu that was replaced before the beam began (`first_run_keeps_a_replaced_menu.py`) | Only later runs of a fill took the menu of their first block | All do |

**Tests.** `labels_test.go`.

**Cost.** A run's record has one more field. In a run whose backlog was once moved to a menu, results alone do not show that a switch away from it came late; the dispatcher's report still does.
