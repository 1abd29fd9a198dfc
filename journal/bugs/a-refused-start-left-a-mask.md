# A refused start left a mask behind

With `auto_mask` and a dead readout, a `run start` with a used number was refused, but it masked that readout's boards. The readout was then mended, and half of the next run was judged without those boards.

**Found by** the tester who followed earlier leads.

**Cause.** Control applied the policy before the ledger had checked the request, and before it had looked at the other nodes.

**Fix.** The policy masks for a start only if the ledger would accept the request, the menu can run, and the nodes are ready except for builders that wait for the dead readout.

**Test.** `TestARefusedStartMasksNothing`. Its first form passed without the fix: its policy had no `after`, so every board counted as sick, and the ledger refused to mask them all.

**Cost.** None. The mask still precedes the start by a heartbeat or two, because builders become ready only once they have it. If another node fails in that moment, the mask of the dead readout stays until the policy puts it back.
