# A menu switch reached back into the spill

The dispatcher gave a menu up as soon as the builders connected at that instant all refused it, and stamped its waiting events with the next.

**Found by** the tester of decisions. One farm node lacked the old menu's algorithm, the other was down for 10 s, and the operator switched menus. 350 of 500 Z from up to 7 s before the command were rejected under the new one.

**Cause.** A builder worked only if it could run every menu that was still needed, so giving one up was the only way to go on.

**Fix.** A builder takes the slices of the menus that it can run, and no slice ever gets another menu. Events that no builder can run wait in the spill, as when the farm is down, while later ones go on. `menu_unrunnable` names their menu, even after it has been replaced.

A last resort of giving the menu up, at a full spill or once all nodes refuse it, was weighed and not built. All nodes may have the wrong program for a minute, and a rejection is final.

**Tests.** `TestEventsWaitForABuilderThatCanRunTheirMenuWhileLaterOnesGoOn`, `TestAFarmOfWhichNoNodeCanRunBothMenusSharesThemOut` and `TestABuilderGoesOnWithItsOtherMenusWhileItReadsOrRefusesOne`. Two older tests had demanded the reaching back, and now demand the wait.

**Cost.** A run with such events does not end until some farm node has a program that can run their menu.
