# A start gave up a backlog that a former holder was still sending

On a link of 1 Mbit/s, the next start made the rest of a former holder's backlog incomplete.

**Found by** the tester of the spares.

**Cause.** The new holder's probe waited behind the relayed pieces, and one timeout counted as silence. The stop then seemed to stand still, the start forced it, and a forced fill did not wait for a silent machine at all. A relayed piece also had a fixed time in which to arrive.

**Fix.** Any byte of any relayed piece shows that the machine is there, and renews the patience of every relay. A forced stop or an operator gives the machine up only once it has sent nothing for 5 s, as with a feeder. A fill that has ended holds nothing up, so its having been forced no longer ends the wait.

**Test.** `TestAFailedProbeGivesUpNoBacklogThatIsStillBeingSent`. On real processes, with 4,000 spilled events behind 1 Mbit/s, 1,750 were incomplete before and none after. The start waited its 20 s, and the rest was built after the next fill.

**Cost.** Giving up can take 5 s longer. A builder's later grants to the new holder wait behind a slow piece.
