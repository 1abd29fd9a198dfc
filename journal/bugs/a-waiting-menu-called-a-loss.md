# The banner called waiting events a loss

**Found by** the second tester of decisions, with `waiting_menu_is_called_a_loss.py`: "Data is being lost at farm-1", while events of a replaced menu waited in a roomy spill.

**Cause.** `menu_unrunnable` claimed a loss whenever no node could run some waiting menu.

**Fix.** It is critical, so data is at risk. `dead_time` reports any loss.

**Test.** `TestAlarmsOfJudgingNameThePartyAtFault`.
