# `up` gave a restarted node an address at which control was not yet

If the site file was edited ahead of a lone control node's move, any node that died meanwhile came back without control.

**Found by** the tester of the fixes, by reading.

**Cause.** `up` took control's addresses from the operator's file at every restart. With several members, the others lead a node to the one that moves, but not if all addresses are new.

**Fix.** If all are new, `up` keeps the old ones while one of them accepts a connection.

**Test.** `TestARestartedNodeKeepsALoneControlsAddressUntilItHasMoved`.

**Cost.** In that state a restart takes up to 0.1 s longer for each control node that is silent.
