# A move outlived a switch, and did not outlive a line going off

`stage2 move` was kept as a map from one menu version to another for the whole run, so later changes of menu met it by accident.

**Found by** the tester of decisions, in three ways.

- After `stage2 move B` and `stage2 move A`, `menu switch B` was confirmed, and 200 of 200 Z that B selects were rejected under A.
- After a calibration, an unrelated line went off. That made a new version of the menu, which had no move, and 450 of 800 Z were rejected under the old field.
- After a move, a stage-two algorithm panicked 600 times and its line stayed on.

**Cause.** A second move also maps the first one's target, for the sake of its suspects, and nothing ever removed an entry. A switch of lines looked only at the menu in force. So did control when it asked whether a failure was current, while stage two reported the menu moved to.

**Fix.** The later command holds.

- A switch to a menu ends any move away from it, at the block where the switch begins. That includes a switch to the menu that is already in force.
- A switch of lines stores the moved-to menu with the same lines off, and moves the new version to it in the same commit.
- A move takes each of the backlog's versions to the new menu with that version's lines off. It used to leave those with other lines off behind. A menu that would itself switch a line off is still refused.
- A failure under the moved-to menu counts as one under the menu in force.

One end for each moved menu is enough, since every move covers all of the run's open blocks anew. So the record gains one optional map, and old ones are read as they are.

**Tests.** `TestMovesSwitchesAndLinesCombineInAnyOrder` in the ledger, and `TestAMoveReachesEveryVersionOfAMenuWhoseLinesGoOffAndOn` in control.

**Cost.** One more stored menu for each switch of lines during a move.

**On the way.** The tester's scripts no longer reached their trigger, because the move's trial refused the calibration itself: it raised a yield from 0 to 100. The trial now refuses only what would discard parked events, and warns of the rest.

A later rerun showed that the trial could also refuse a move under beam with "no such segment": stage two had decided the sampled events, and deleted their segment, between two reads. The sample, and that of `menu try`, now follows the block to its new segments (`TestASampleFollowsASegmentThatIsReplacedUnderIt`).
