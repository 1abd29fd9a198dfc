# A revoked operator acted from a control node's page

**Found by** a tester, whose report survived only as a line in the known issues. A control node was cut off while an operator was revoked. She could then stop the run from that node's page.

**Cause.** The page checks the user against its node's list, and then calls the leader with the node's credentials. The leader did not check a node's calls. The page's call can reach the leader before the node's heartbeat has brought the new list.

**Fix.** The leader checks the user whom a node's request names (`userOf`). Pages of `b2c413b` name the user too.

**Test.** `TestAControlNodesPageCannotActForARevokedUser`.

**Cost.** None.
