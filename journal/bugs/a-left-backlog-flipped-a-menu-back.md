# A backlog that was left for later flipped a menu back

**Found by** the tester of the record. A menu was switched between a start and the fill's first event, while two racks were cut off. The next start left that fill's backlog for later. In the order of IDs the run then had the old menu, the new one and the old one again, while the history said that the new one had never begun.

**Cause.** Control postpones a change that has reached the dispatcher late, and keeps its first block as `due_block`. A value of 0 means none, so a change that was due at block 0 was not postponed, and only the readouts knew its place. They tell that only for open fills, so the backlog was built by the order as it had been given.

**Fix.** Such a change is postponed like any other, and the key `due_at_start` stands for its first block. In the tester's script, three runs then had a late menu and a left backlog, and each was decided by one menu.

**Test.** `TestAMenuThatWasDueAtTheFirstBlockIsPostponedToo`.

**Cost.** One more key in the orders and in a fill's record. A site at version 3 has the bug until its upgrade is finished.
