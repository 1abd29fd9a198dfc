# Results that two lost stores brought back were thrown away

When stores in two racks came back without their disks, or were written off, worse verdicts became final, and the whole results were deleted or ignored on their return.

**Found by** the testers of the stores (disks mounted late: released events stayed dead time, and their results were deleted) and of the readers (`transfer --free` freed such blocks, which could then never reopen).
[The simulation's entry](../simulation.md) had admitted the third form, in which `incomplete` wins and stands.

**Cause.** Dead time yielded only while a store was written off, so an empty store counted as having offered all that it held. `incomplete` never yielded, and freeing looked only at IDs with no verdict at all.

**Fix.** The ledger notes each store that is known to lack files: written off, back empty, short in its inventory, or with damage to unclaimed parcels. If stores in two racks lack files before one sweep has ended,
the open blocks that both could have taken are *in doubt* (`doubt.go`). There `incomplete` counts as dead time, dead time claims no ID, and a block with dead time is not freed.
Whatever those stores have at a later start wins. The doubt ends when written-off stores have returned and offered all. For any other, `kestrel block close` is the operator's word that nothing will return.

**Tests.** `doubt_test.go`. Two older tests asserted the bugs, and now check the same paths with a later mask and with one store written off.

**What went wrong.** At first any two losses between sweeps cast doubt, and 4 of 4,000 simulated schedules lost incomplete events for nothing. A store that was silent through a whole sweep now counts for none.
Nor does one whose disk never got the ledger's ID, which had passed for emptied. A change of leader just after an all-clear can still cast doubt needlessly.
The simulation was taught to excuse that. A reviewer found this weaker, so the excuse is gone and the bug is open.

**Cost.** A store that is party to a doubt takes no writes for one round after each start.

**Not covered** at first: [verdicts that lack boards](verdicts-in-doubt.md), and [old disks that show no loss](old-disks-in-two-racks.md).
