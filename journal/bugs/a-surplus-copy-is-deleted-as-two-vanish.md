# A surplus copy can be deleted just after the other two have vanished

**Found by** the simulation, in 1 of 2,000 schedules with a loss in two racks.

**Cause.** Control orders the third copy deleted once two others have been verified by their stores' present processes. Both of those disks can be lost between that check and the deletion. Control withdraws its orders as soon as it hears of a loss, so only that gap is left.

**No fix exists.** Any rule that ever deletes the third copy has a last message from the other two stores before it does. Let both disks vanish just after they have sent those. The third store has then seen exactly what it sees when nothing is wrong, so it deletes. A further check, a lease or a delay only moves the last message. A lease binds a process, and cannot keep a disk from dying.

The only other rule is never to delete a surplus copy. Each restart of a rack would then leave a third copy of its whole backlog, until the buffer filled and beam was lost.

The gap also costs nothing that is promised. Had the two disks vanished a moment after the deletion, the same events would be lost, as they are whenever both racks of a segment are. `archive_copies: 3` lets finished blocks outlast that.

**Test.** The simulation allows this loss only while control cannot have heard of either disk's (`noteSurplusDeleted`).
